package load

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// revivalStepDuration is the load's time before the loss, and again before the revival, so that every
// response of a destroyed node has arrived by then.
const revivalStepDuration = 3 * time.Second

// MajorityLoss is a failure beyond the fault model, with the remedy of docs/operations/backup.md.
type MajorityLoss interface {
	DestroySites(sites []string) error
	// ReviveDocuments returns the last seq that each revived document kept.
	ReviveDocuments() (map[string]uint64, error)
}

// runRevival destroys the majority of the busiest document under load. The clients keep no state
// between requests, because one that has seen a lost edit must discard its state.
func (w *workload) runRevival() error {
	defer w.tasks.Wait()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	w.startPeriodic(ctx, 5*time.Millisecond, w.appendAsNewClient)
	w.startPeriodic(ctx, 50*time.Millisecond, w.locateOrMove)
	w.startPeriodic(ctx, 25*time.Millisecond, func() { w.callOnce(w.selectNode(), history.HTTP, newSeqRead(w.selectHotDocument())) })
	time.Sleep(revivalStepDuration)

	sites := w.findMajority(w.hotDocuments[0])
	revival := history.Event{Kind: history.Revival, Start: w.recorder.GetTime()}
	destructionErr := w.MajorityLoss.DestroySites(sites)
	time.Sleep(revivalStepDuration)
	revival.End = w.recorder.GetTime()
	keptSeqs, err := w.MajorityLoss.ReviveDocuments()
	for _, document := range w.listDocuments() {
		if seq, isRevived := keptSeqs[document]; isRevived {
			revival.Document, revival.Seq = document, seq
			w.recorder.RecordEvent(revival)
		}
	}
	stop()
	w.probeDocuments(true)
	return errors.Join(destructionErr, err)
}

// appendAsNewClient repeats some edits until they have a result, which may be after the revival.
func (w *workload) appendAsNewClient() {
	if w.drawBoolean(0.9) {
		w.appendAnonymously()
		return
	}
	document := selectElement(w.random, slices.Concat(w.hotDocuments, w.stormDocuments))
	w.callUntilDefinite(newAppend(document, w.generateName("writer"), 1))
}

// findMajority returns the sites of a majority of the document's replicas.
func (w *workload) findMajority(document string) (sites []string) {
	replicas := w.callUntilDefinite(newOperation(history.Locate, document)).Replicas
	for _, replica := range replicas[:(len(replicas)+1)/2] {
		sites = append(sites, replica.Site)
	}
	return sites
}
