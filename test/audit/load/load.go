// Package load runs the audit's clients and records what they send and receive. It knows only the
// nodes' URLs and injects no fault.
package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

const (
	// attemptTimeout exceeds the 5 s after which a node must answer.
	attemptTimeout = 8 * time.Second
	// operationTimeout ends the retries of one operation, and the drain of one subscriber.
	operationTimeout = 3 * time.Minute
	retryDelay       = 100 * time.Millisecond
	// concurrentVisitCount bounds forEachConcurrently.
	concurrentVisitCount = 128
)

// Node is one client endpoint. Its JSON names are those of cluster.json.
type Node struct {
	Site          string `json:"site"`
	FailureDomain string `json:"failure_domain"`
	ClientURL     string `json:"client_url"`
	// AdminURL is optional. Without it, backup and restore are not audited.
	AdminURL string `json:"admin_url"`
	// Labels is optional. Without it, residency is not audited.
	Labels []string `json:"labels"`
	// DataDirectory is optional. With it, the node's files are searched for the content of resident documents.
	DataDirectory string `json:"data_dir"`
}

// Config describes one run.
type Config struct {
	Nodes []Node
	// ReplicaCount is the nodes' `replicas` setting.
	ReplicaCount int
	// Binary is the bivane executable.
	Binary string
	// OutputDirectory receives the backup files.
	OutputDirectory string
	// TokenFile holds an admin token. It may be replaced during the run, and is empty for nodes without authentication.
	TokenFile string
	// These tokens are optional, and require a subject in TokenFile. With them, several subjects use one client_id.
	TokenWithoutSubject, TokenOfOtherSubject string
	// SignToken, if set, returns a new admin token of subject. With it, subjects are revoked.
	SignToken func(subject string) (string, error)
	// TypeScriptCommand runs a driver in test/audit/typescript. Without it that library is not audited.
	TypeScriptCommand []string
	// MajorityLoss, if set, is injected after the schedule.
	MajorityLoss MajorityLoss
	// HasArchive says that the cluster keeps the history of every edit.
	HasArchive bool
	// ArchiveURLs, if set, has the archive of each label, and the common one under "". Documents are restored from them ArchiveDelay after the load.
	ArchiveURLs  map[string]string
	ArchiveDelay time.Duration
	// FeedDelay is how long the change feed is followed after the load.
	FeedDelay time.Duration
	// ResidencyLabel, unless it is empty, is the residency of a third of the documents.
	ResidencyLabel string
	// IsUpgrading leaves out the requests that the previous release lacks.
	IsUpgrading bool
	// IsRemoved, if set, reports the sites that take no new clients.
	IsRemoved func(site string) bool
	Seed      uint64
	// Scale multiplies the numbers of clients and documents.
	Scale float64
}

// Schedule runs beside the load, which stops when it returns. It calls reportHeal whenever no fault
// is in force and none will begin before the recovery timeout has passed.
type Schedule func(reportHeal func(isLast bool)) error

type workload struct {
	Config
	recorder   *history.Recorder
	random     *rand.Rand
	httpClient *http.Client
	// prefix covers every document but the copies.
	prefix string
	// subject is that of TokenFile.
	subject string
	nextID  atomic.Uint64
	tasks   sync.WaitGroup

	hotDocuments, stormDocuments, closedDocuments, quietDocuments, contendedDocuments, yjsDocuments []string

	mutex sync.Mutex
	// lastSeqs has the highest observed seq of each document that was ever requested.
	lastSeqs map[string]uint64
	// newestAcks has the first ack of each document's highest epoch.
	newestAcks map[string]history.Response
}

// Run drives the load until schedule returns, reads every document, and returns the record, also with an error.
func Run(config Config, schedule Schedule) ([]*history.Event, error) {
	w := &workload{
		Config:     config,
		recorder:   history.NewRecorder(),
		random:     rand.New(&lockedSource{source: rand.NewPCG(config.Seed, 0)}),
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * concurrentVisitCount}},
		prefix:     fmt.Sprintf("audit/%x/", rand.Uint32()),
		lastSeqs:   map[string]uint64{},
		newestAcks: map[string]history.Response{},
	}
	w.subject = decodeSubject(w.readToken())
	defer w.httpClient.CloseIdleConnections()
	if refusal := w.callUntilDefinite(newOperation(history.Create, w.prefix+"first")).Error; refusal != nil {
		return w.recorder.GetEvents(), fmt.Errorf("the cluster did not create a document: %s: %s", refusal.Code, refusal.Detail)
	}
	ctx, stop := context.WithCancel(context.Background())
	for _, node := range w.Nodes {
		member := history.Event{Kind: history.Member, Site: node.Site, FailureDomain: node.FailureDomain, ReplicaCount: w.ReplicaCount}
		if slices.Contains(node.Labels, w.ResidencyLabel) {
			member.Label = w.ResidencyLabel
		}
		w.recorder.RecordEvent(member)
		w.tasks.Go(func() { w.monitorNode(ctx, node) })
	}
	w.createDocuments()
	w.startClients(ctx)
	stopFeed := w.followFeed()
	err := schedule(w.probeDocuments)
	stop()
	w.tasks.Wait()
	feedEndAt := time.Now().Add(w.FeedDelay)
	w.restoreArchives()
	time.Sleep(time.Until(feedEndAt))
	stopFeed()
	w.searchEveryDisk()
	if w.MajorityLoss != nil {
		err = errors.Join(err, w.runRevival())
	}
	forEachConcurrently(w.listDocuments(), w.readFinalState)
	if w.HasArchive {
		forEachConcurrently(w.listDocuments(), w.readEveryEdit)
	}
	if !w.IsUpgrading {
		w.listEveryDocument()
	}
	w.tasks.Wait()
	return w.recorder.GetEvents(), err
}

func (w *workload) createDocuments() {
	createGroup := func(name string, count int) (documents []string) {
		for index := range w.scaleCount(count) {
			if w.ResidencyLabel != "" && index%3 == 1 {
				documents = append(documents, w.generateResidentID(name))
			} else {
				documents = append(documents, w.prefix+w.generateName(name))
			}
		}
		forEachConcurrently(documents, func(document string) {
			w.callUntilDefinite(w.addLabel(newAppend(document, w.generateName("creator"), 1)))
		})
		return documents
	}
	w.hotDocuments = createGroup("hot", 40)
	w.stormDocuments = createGroup("storm", 200)
	w.closedDocuments = createGroup("closed", 200)
	w.quietDocuments = createGroup("quiet", 200)
	w.contendedDocuments = createGroup("contended", 2)
	for range w.scaleCount(3) {
		w.yjsDocuments = append(w.yjsDocuments, w.prefix+w.generateName("text")+history.YjsSuffix)
	}
	if w.ResidencyLabel != "" {
		document := w.generateResidentID("text") + history.YjsSuffix
		w.callUntilDefinite(w.addLabel(newOperation(history.Create, document)))
		w.yjsDocuments = append(w.yjsDocuments, document)
	}
}

func (w *workload) startClients(ctx context.Context) {
	w.startCopies(ctx, 16, w.runEditor)
	w.startLibraryUsers(ctx, history.GoLibrary, openGoLibrary)
	if len(w.TypeScriptCommand) > 0 {
		w.startLibraryUsers(ctx, history.TypeScriptLibrary, openTypeScriptLibrary)
	}
	w.startCopies(ctx, 10, w.runRequestWriter)
	w.startCopies(ctx, 6, w.runConditionalWriter)
	w.startCopies(ctx, 3, w.runLifeCycles)
	w.startCopies(ctx, 2, w.runSnapshotWriter)
	w.startCopies(ctx, 2, w.runResumingWriter)
	w.tasks.Go(func() { w.runStorms(ctx) })
	w.tasks.Go(w.runPastClients)
	if w.Nodes[0].AdminURL != "" {
		w.tasks.Go(func() { w.runBackups(ctx) })
	}
	w.startPeriodic(ctx, 25*time.Millisecond, w.readRecentEdits)
	w.startPeriodic(ctx, 25*time.Millisecond, w.supersedeRequest)
	w.startPeriodic(ctx, 50*time.Millisecond, w.appendOutOfOrder)
	w.startPeriodic(ctx, 200*time.Millisecond, w.appendAnonymously)
	w.startPeriodic(ctx, 200*time.Millisecond, w.locateOrMove)
	w.startPeriodic(ctx, 200*time.Millisecond, w.supersedeMove)
	w.startPeriodic(ctx, 200*time.Millisecond, w.appendToMissingDocument)
	w.startPeriodic(ctx, 200*time.Millisecond, w.sendWithOtherHistory)
	w.startPeriodic(ctx, 400*time.Millisecond, w.sendLateYjsSnapshot)
	if w.HasArchive {
		w.startPeriodic(ctx, 100*time.Millisecond, w.readEarlierVersion)
		w.startPeriodic(ctx, time.Second, w.copyHotDocument)
	}
	if !w.IsUpgrading {
		w.startPeriodic(ctx, 500*time.Millisecond, w.listRandomPage)
	}
	if w.ResidencyLabel != "" {
		w.startPeriodic(ctx, 200*time.Millisecond, w.createResidentDocument)
		w.startPeriodic(ctx, 200*time.Millisecond, w.appendWithOtherLabel)
		w.tasks.Go(func() { w.runDiskSearches(ctx) })
	}
	if w.SignToken != nil {
		w.startPeriodic(ctx, time.Second, func() { w.runRevocation(ctx) })
	}
	if w.TokenOfOtherSubject != "" {
		w.startPeriodic(ctx, 200*time.Millisecond, w.shareClientID)
		w.startPeriodic(ctx, 200*time.Millisecond, w.appendAfterRefresh)
	}
	for _, document := range w.yjsDocuments {
		for range 3 {
			w.tasks.Go(func() { w.runYjsEditor(ctx, history.Yjs, document) })
		}
		if !w.IsUpgrading {
			for range 2 {
				w.tasks.Go(func() { w.runYjsEditor(ctx, history.Hocuspocus, document) })
			}
		}
		w.tasks.Go(func() { w.runYjsRequestWriter(ctx, document) })
	}
}

func (w *workload) startCopies(ctx context.Context, count int, run func(context.Context)) {
	for range w.scaleCount(count) {
		w.tasks.Go(func() { run(ctx) })
	}
}

// startPeriodic does not wait for one run to end before the next.
func (w *workload) startPeriodic(ctx context.Context, interval time.Duration, run func()) {
	w.tasks.Go(func() {
		for w.sleepAround(ctx, time.Duration(float64(interval)/w.Scale)) {
			w.tasks.Go(run)
		}
	})
}

// recordEvent updates lastSeqs before it reads the clock, so lastSeqs covers every event that has ended.
func (w *workload) recordEvent(event history.Event) {
	if event.CopyPrefix != "" || event.Document == "" {
		w.recorder.RecordEvent(event)
		return
	}
	w.mutex.Lock()
	w.lastSeqs[event.Document] = max(w.lastSeqs[event.Document], event.GetObservedSeq())
	w.mutex.Unlock()
	w.recorder.RecordEvent(event)
	if event.Kind == history.Append && event.Error == nil {
		w.probeFormerOwner(event.Document, event.Response)
	}
}

func (w *workload) getLastSeq(document string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lastSeqs[document]
}

func (w *workload) listDocuments() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Keys(w.lastSeqs))
}

func (w *workload) scaleCount(count int) int { return max(1, int(float64(count)*w.Scale)) }

func (w *workload) generateName(role string) string {
	return fmt.Sprintf("%s-%d", role, w.nextID.Add(1))
}

func forEachConcurrently(names []string, visit func(name string)) {
	var group sync.WaitGroup
	semaphore := make(chan struct{}, concurrentVisitCount)
	for _, name := range names {
		semaphore <- struct{}{}
		group.Go(func() {
			visit(name)
			<-semaphore
		})
	}
	group.Wait()
}
