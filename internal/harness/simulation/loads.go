package simulation

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	meanTypingInterval   = 200 * time.Millisecond
	popularDocumentBytes = 600 << 10
	pasteBytes           = 100 << 10
)

// load is a kind of overload. Its users exhaust a resource of the first site, the target.
type load struct {
	name string
	// factor is the number of users, as a multiple of those that saturate the target.
	factor float64
	// limit makes the resource short, and returns the function that undoes that.
	limit func(*overloadRun) (undo func())
	// addUser returns the function that starts the new user's operations.
	addUser func(*overloadRun) (start func())
	// prepareIncident, if set, runs before most users are added. Its result runs when they start.
	prepareIncident func(*overloadRun) (start func())
}

var loads = []load{
	{"edits", 10, (*overloadRun).limitEveryCPU, (*overloadRun).addTypist, nil},
	{"opens", 40, (*overloadRun).limitEveryCPU, (*overloadRun).addViewer, nil},
	{"reads", 80, (*overloadRun).limitEveryCPU, (*overloadRun).addReader, nil},
	{"creations", 40, (*overloadRun).limitEveryCPU, (*overloadRun).addCreator, nil},
	{"pastes", 10, (*overloadRun).limitTargetUplink, (*overloadRun).addPaster, nil},
	{"storm", 4, (*overloadRun).limitEveryCPU, (*overloadRun).addTypist, (*overloadRun).prepareStorm},
	{"downloads", 0.3, (*overloadRun).limitCPUAndUplink, (*overloadRun).addTypist, (*overloadRun).prepareDownloads},
	{"repair", 0.6, (*overloadRun).limitEveryCPU, (*overloadRun).addTypist, (*overloadRun).prepareMassRepair},
	{"return", 0.6, (*overloadRun).limitEveryCPU, (*overloadRun).addTypist, (*overloadRun).prepareReturn},
}

// ListLoads returns the names that OverloadConfig.Load accepts.
func ListLoads() (names []string) {
	for _, kind := range loads {
		names = append(names, kind.name)
	}
	return names
}

func (r *overloadRun) limitEveryCPU() func() { return r.limitCPU(r.Nodes(), r.cpuSlowdown) }

func (r *overloadRun) limitTargetUplink() func() {
	return r.limitUplinks(r.targets, r.uplinkBytesPerSecond)
}

func (r *overloadRun) limitCPUAndUplink() func() {
	undoCPU, undoUplink := r.limitEveryCPU(), r.limitTargetUplink()
	return func() {
		undoCPU()
		undoUplink()
	}
}

// drawKnownNodes returns the nodes that a new user may connect to.
func (r *overloadRun) drawKnownNodes() []*world.Node {
	nodes := r.listNearestNodes(drawOne(r.cluster, r.homes...))
	if !r.report.MayLeaveSite {
		return nodes[:1]
	}
	return nodes
}

func (r *overloadRun) addEditor() *client {
	editor := r.addDocument().addReleasedClient(editorClient, r.drawKnownNodes())
	r.editors.clients = append(r.editors.clients, editor)
	return editor
}

// addTypist adds the only kind of user that does not wait for its last operation.
func (r *overloadRun) addTypist() func() {
	typist := r.addEditor()
	typist.onAck = func(time.Duration) { r.completedCount++ }
	return func() {
		r.repeatAction(meanTypingInterval, func() {
			r.startedCount++
			typist.submitEdits(1, 0)
		})
	}
}

// repeatOperation returns the start of a user who runs one operation after another until the load ends.
func (r *overloadRun) repeatOperation(run func(done func())) (start func()) {
	return func() {
		healCount := r.healCount
		r.scheduleFault(r.DrawDuration(0, meanTypingInterval), func() {
			r.startedCount++
			run(func() {
				if r.completedCount++; r.healCount == healCount {
					start()
				}
			})
		})
	}
}

func (r *overloadRun) addPaster() func() {
	editor := r.addEditor()
	return r.repeatOperation(func(done func()) {
		editor.onAck = func(time.Duration) { done() }
		editor.submitEdits(1, pasteBytes)
	})
}

func (r *overloadRun) addViewer() func() {
	return r.repeatOperation(func(done func()) { r.viewDocument(r.documents[0], r.drawKnownNodes(), done) })
}

// viewDocument opens d on a new connection, and closes that when it has the whole content.
func (r *overloadRun) viewDocument(d *document, nodes []*world.Node, done func()) {
	viewer := d.addReleasedClient(viewerClient, nodes)
	viewer.OnPage = func(page *wire.Page) bool {
		if viewer.recordPage(viewer.reader, page); viewer.checkCaughtUp() == nil {
			viewer.Close()
			done()
		}
		return true
	}
}

func (r *overloadRun) addReader() func() {
	const documentCount = 300
	if len(r.editors.clients) < documentCount {
		r.addEditor()
	}
	d := r.editors.clients[len(r.userStarts)%documentCount].document
	return r.addCaller(func() *document { return d }, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
}

func (r *overloadRun) addCreator() func() {
	return r.addCaller(r.addDocument, &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}})
}

// addCaller adds an HTTP client, which keeps its connection and follows retry hints.
func (r *overloadRun) addCaller(chooseDocument func() *document, request *wire.Request) func() {
	var through testbed.Connection
	home := drawOne(r.cluster, r.homes...)
	r.Dial(home, home, func() bool { return false }, func(connection testbed.Connection) { through = connection })
	var sendRequest func(d *document, done func())
	sendRequest = func(d *document, done func()) {
		through.Submit(d.id, request.CloneVT(), d.wrapCallback(home, func(response *wire.Response) {
			if d.checkError(response.Error); response.Error == nil {
				done()
			} else {
				r.AfterFunc(r.DrawRetryDelay(response.Error, 0), func() { sendRequest(d, done) })
			}
		}))
	}
	return r.repeatOperation(func(done func()) { sendRequest(chooseDocument(), done) })
}

// prepareStorm creates the documents at other sites. All their editors then arrive at the target within 2 s.
func (r *overloadRun) prepareStorm() func() {
	r.homes = r.Nodes()[len(r.targets):]
	return func() {
		r.homes = r.targets
		r.extendForReconnects()
		for _, editor := range r.editors.clients {
			r.AfterFunc(r.DrawDuration(0, 2*time.Second), func() {
				editor.Nodes = r.drawKnownNodes()
				editor.Reconnect()
			})
		}
	}
}

// prepareDownloads lets viewers at every other site open large documents, which takes the uplink about 10 s if
// each crosses it once for each site.
func (r *overloadRun) prepareDownloads() func() {
	const documentCount, viewersPerSite = 4, 5
	var documents []*document
	for range documentCount {
		editor := r.addEditor()
		editor.submitEdits(1, r.uplinkBytesPerSecond*2/5)
		documents = append(documents, editor.document)
	}
	return func() {
		for _, node := range r.Nodes()[len(r.targets):] {
			for _, d := range slices.Repeat(documents, viewersPerSite) {
				r.startedCount++
				r.AfterFunc(r.DrawDuration(0, 3*time.Second), func() { r.viewDocument(d, []*world.Node{node}, func() { r.completedCount++ }) })
			}
		}
	}
}

// addIdleDocuments gives the target many replicas that cost nothing until a fault.
func (r *overloadRun) addIdleDocuments() {
	const openCount, closedCount = 200, 600
	for range openCount {
		r.addEditor().submitEdits(1, 1000)
	}
	for range closedCount {
		r.addDocument().addClient(httpClient, func() *world.Node { return r.targets[0] }).submitEdits(1, 1000)
	}
	r.advanceTime(time.Minute)
}

// prepareMassRepair cuts the power of a site that has followers of the target's documents.
func (r *overloadRun) prepareMassRepair() func() {
	r.addIdleDocuments()
	// The repair of a closed document starts late.
	r.duration += 25 * time.Second
	return func() {
		members := r.documents[0].group.Configuration().Members
		r.failSite(members[slices.IndexFunc(members, func(member *wire.Member) bool {
			return member.Node.Site != r.targets[0].Self.Site
		})].Node.Site, powerLossFault, r.duration)
	}
}

// prepareReturn takes the target away until its repair has begun.
func (r *overloadRun) prepareReturn() func() {
	r.addIdleDocuments()
	return func() {
		outageDuration := r.DrawDuration(time.Second, 8*time.Second)
		r.duration += outageDuration
		r.extendForReconnects()
		r.failSite(r.targets[0].Self.Site, drawOne(r.cluster, powerLossFault, pauseFault), outageDuration)
	}
}

// extendForReconnects lengthens the load by the time that one handshake for each editor takes.
func (r *overloadRun) extendForReconnects() {
	r.duration += time.Duration(len(r.editors.clients)) * r.targets[0].ScaleCost(world.HandshakeCost)
}

func (r *overloadRun) failSite(site string, outage fault, duration time.Duration) {
	if r.failedSite = site; outage.name == pauseFault.name {
		r.pauseDuration = duration
	}
	r.healAfter(duration, r.injectFault(outage, r.listNodes(func(node *world.Node) bool { return node.Self.Site == site })))
}
