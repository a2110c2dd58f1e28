// Package check compares a record with the promises in docs/guide/guarantees.md, docs/reference/http.md,
// docs/reference/protocol.md, docs/operations/backup.md and docs/reference/yjs.md.
package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bivane/fabric/test/audit/history"
)

// Timeouts are the promised durations.
type Timeouts struct {
	// Recovery is the time from a heal until edits are acknowledged and subscriptions are current.
	Recovery time.Duration
	// Response is the time in which a running node answers a request.
	Response time.Duration
	// Feed is the time in which a change reaches the change feed.
	Feed time.Duration
}

// Violation is one broken promise.
type Violation struct {
	Rule    string
	Message string
	Event   *history.Event
}

// Result is the outcome of a check.
type Result struct {
	Violations []Violation
	// CheckCounts says how often each rule was applied.
	CheckCounts map[string]int
	// SlowestRecovery is the longest time from a heal to the result of an edit.
	SlowestRecovery time.Duration
}

type checker struct {
	Result
	timeouts       Timeouts
	replicaCount   int
	failureDomains map[string]string
	// label is the residency of resident documents, and labelledSites has the sites with it.
	label         string
	labelledSites map[string]bool
	heals         []time.Duration
	silences      map[string][]*history.Event
}

// document is the part of a record that concerns one name.
type document struct {
	*checker
	id string
	// events is ordered by End.
	events []*history.Event
	// seqs has the highest seq that any client had observed at each time.
	seqs watermark
	log  map[uint64]logEntry
	// appliedSeqs is the inverse of log.
	appliedSeqs map[editKey]uint64
	attempts    map[editKey][]*history.Event
	// undoneEdits has the edits whose result a revival has undone.
	undoneEdits map[editKey]bool
	isRevived   bool
	// sentSnapshots has each snapshot that a client may have stored.
	sentSnapshots map[snapshotKey]effectInterval
	// These are the first times at which the document was seen to exist, a deletion was sent, and it
	// was seen to be deleted.
	existedAt, deleteSentAt, deletedAt time.Duration
}

// VerifyRecord applies every rule to events.
func VerifyRecord(events []*history.Event, timeouts Timeouts) Result {
	c := &checker{
		Result: Result{CheckCounts: map[string]int{}}, timeouts: timeouts,
		failureDomains: map[string]string{}, labelledSites: map[string]bool{}, silences: map[string][]*history.Event{},
	}
	eventsByDocument := map[string][]*history.Event{}
	var diskSearches, indexRequests []*history.Event
	for _, event := range slices.SortedStableFunc(slices.Values(events), func(a, b *history.Event) int { return cmp.Compare(a.End, b.End) }) {
		switch event.Kind {
		case history.Member:
			c.failureDomains[event.Site] = event.FailureDomain
			c.replicaCount = event.ReplicaCount
			c.label, c.labelledSites[event.Site] = cmp.Or(c.label, event.Label), event.Label != ""
		case history.DiskSearch:
			diskSearches = append(diskSearches, event)
		case history.List, history.Poll:
			indexRequests = append(indexRequests, event)
		case history.Heal:
			c.heals = append(c.heals, event.End)
		case history.Silence:
			c.silences[event.Node] = append(c.silences[event.Node], event)
		default:
			eventsByDocument[event.Document] = append(eventsByDocument[event.Document], event)
		}
	}
	var documents []*document
	for _, id := range slices.Sorted(maps.Keys(eventsByDocument)) {
		d := &document{checker: c, id: id, events: eventsByDocument[id]}
		documents = append(documents, d)
		d.checkResidency()
		copies := d.extractCopies()
		versionReads := d.extractVersionReads()
		d.applyRevival()
		d.buildLog()
		d.checkLog()
		d.checkSavedEdits()
		d.checkRefusals()
		d.checkGuards()
		d.checkAuthorship()
		d.checkMoves()
		d.checkReads()
		d.checkSnapshots()
		d.checkSnapshotOrder()
		d.checkSubscriptions()
		d.checkPresence()
		d.buildLifeCycle()
		d.checkLifeCycle()
		d.checkOwnership()
		d.checkReplicas()
		d.checkRouting()
		d.checkRecovery()
		d.checkErrors(d.events)
		d.checkRevocation()
		d.checkBroadcasts()
		d.checkYjs()
		d.checkVersions(versionReads)
		for _, events := range copies {
			d.checkCopy(events)
		}
	}
	c.checkDisks(diskSearches)
	c.checkErrors(indexRequests)
	c.checkIndex(documents, indexRequests)
	return c.Result
}

// findRecoveryDeadline returns the end of the first recovery timeout that does not end before earliest.
func (c *checker) findRecoveryDeadline(earliest time.Duration) time.Duration {
	for _, heal := range c.heals {
		if heal+c.timeouts.Recovery >= earliest {
			return heal + c.timeouts.Recovery
		}
	}
	return never
}

func (c *checker) expectTrue(condition bool, rule string, event *history.Event, format string, arguments ...any) {
	c.CheckCounts[rule]++
	if !condition {
		c.Violations = append(c.Violations, Violation{rule, fmt.Sprintf(format, arguments...), event})
	}
}

// selectSuccesses returns the events of the kinds that have no error.
func (d *document) selectSuccesses(kinds ...history.Kind) (events []*history.Event) {
	for _, event := range d.events {
		if event.Error == nil && slices.Contains(kinds, event.Kind) {
			events = append(events, event)
		}
	}
	return events
}

// mayHaveEffect reports whether the request succeeded or has an unknown outcome, and was allowed to succeed.
func mayHaveEffect(event *history.Event) bool {
	return (event.Error == nil || event.Error.Retryable) && !event.HasOtherHistory && !event.HasOtherLabel && !event.IsFenced
}
