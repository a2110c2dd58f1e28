package maintenance

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/overlay"
)

// shardLookupTimeout is the time in which the overlay converges after a fault (P5).
const shardLookupTimeout = 10 * time.Second

// inspection asks every member of a group's newest and pending configurations for its state.
type inspection struct {
	*Executor
	key string
	// done receives the answers of the current members.
	done func([]*answer)

	newest           *wire.Record
	pending          []*wire.Configuration
	answers          []*answer
	outstandingCount int
	// order is that of the Inspection.
	order *wire.ClusterEntry
	// isRepeated is true once the members have been asked a second time.
	isRepeated bool
	// hasRereadRecord is true once rereadRecord has run, and recordError is why it has failed.
	hasRereadRecord bool
	recordError     error
}

type answer struct {
	member *wire.Member
	// report is nil if the member has not answered.
	report *wire.Report
}

func (a *answer) isPresent() bool {
	return a.report != nil && a.report.Status == wire.ReplicaStatus_REPLICA_STATUS_PRESENT
}

func (a *answer) getLastPosition() raft.Position {
	return raft.Position{Term: a.report.LastTerm, Index: a.report.LastIndex}
}

func newUndecided(format string, arguments ...any) *wire.Diagnosis {
	return &wire.Diagnosis{Condition: wire.Condition_CONDITION_UNDECIDED, Reason: fmt.Sprintf(format, arguments...)}
}

func (e *Executor) inspectGroup(key string, request *wire.Inspection, done func(*wire.Diagnosis)) {
	start := func(record *wire.Record, lookupFailure string) {
		if record == nil {
			done(newUndecided("no location record was found: %s", lookupFailure))
			return
		}
		e.inspectNewestSurvivors(key, record, func(finished *inspection, answers []*answer) {
			finished.order = request.Order
			finished.concludeInspection(answers, request.Revive, done)
		})
	}
	switch {
	case request.Record != nil:
		start(request.Record, "")
	case location.IsShardKey(key):
		e.findShardRecord(key, e.Env.Clock.Now()+shardLookupTimeout, start)
	default:
		e.Directory.ReadHomeShard(key, func(registered *wire.Record, failure *wire.Error) {
			start(registered, cmp.Or(failure.GetMessage(), "the document does not exist"))
		})
	}
}

func (e *Executor) inspectRecord(key string, record *wire.Record, done func(*inspection, []*answer)) {
	started := &inspection{Executor: e, key: key, newest: record}
	started.done = func(answers []*answer) { done(started, answers) }
	started.queryMembers()
}

// inspectNewestSurvivors also asks every node for a later configuration of a home shard without a quorum. record may
// come from a replica that repair has replaced, and the members that could have said so are lost.
func (e *Executor) inspectNewestSurvivors(key string, record *wire.Record, done func(*inspection, []*answer)) {
	e.inspectRecord(key, record, func(first *inspection, firstAnswers []*answer) {
		if !location.IsShardKey(key) || !first.lacksQuorumPermanently(firstAnswers) {
			done(first, firstAnswers)
			return
		}
		e.searchAllNodes(key, func(found *wire.Record) {
			if found == nil || !location.IsLaterConfiguration(found.Configuration, first.newest.Configuration) {
				done(first, firstAnswers)
				return
			}
			e.inspectRecord(key, found, func(later *inspection, answers []*answer) {
				if diagnosis, _ := later.diagnoseGroup(answers); diagnosis.Condition == wire.Condition_CONDITION_DESTROYED {
					done(first, firstAnswers)
				} else {
					done(later, answers)
				}
			})
		})
	})
}

// findShardRecord repeats the lookup of a home shard until deadline. One empty result proves nothing: the node
// at the shard's position may have an empty disk, and know only some of its ring neighbours yet.
func (e *Executor) findShardRecord(key string, deadline time.Duration, done func(record *wire.Record, lookupFailure string)) {
	e.Overlay.Route(location.Position(key), wire.NewLookupMessage(key, true), callTimeout, func(reply *wire.Message, _ int, _ error) {
		switch record := reply.GetLookupResult().GetShardRecord(); {
		case record != nil:
			done(record, "")
		case e.Env.Clock.Now() < deadline:
			e.Env.Clock.AfterFunc(pollInterval, func() { e.findShardRecord(key, deadline, done) })
		default:
			e.searchAllNodes(key, func(record *wire.Record) { done(record, "no reachable node has one") })
		}
	})
}

// searchAllNodes finds a home shard whose surviving replicas are not next to its position on the ring.
func (e *Executor) searchAllNodes(key string, done func(*wire.Record)) {
	e.Overlay.CrawlSites(func(reached, _ []*overlay.Site) {
		var nodes []*overlay.Node
		for _, site := range reached {
			nodes = append(nodes, site.Nodes()...)
		}
		var newest *wire.Record
		host.RunForEach(nodes, func(node *overlay.Node, finish func()) {
			e.Links.GetPeer(node.Node).Call(wire.NewLookupMessage(key, false), callTimeout, func(reply *wire.Message, _ error) {
				newest = location.Newest(newest, reply.GetLookupResult().GetShardRecord())
				finish()
			})
		}, func() { done(newest) })
	})
}

func (i *inspection) findAnswer(member *wire.Member) *answer {
	for _, known := range i.answers {
		if known.member.ReplicaId == member.ReplicaId && known.member.Node.Name == member.Node.Name {
			return known
		}
	}
	return nil
}

// queryMembers queries the members that it has not asked yet, and concludes when all have answered.
func (i *inspection) queryMembers() {
	var required []*answer
	for _, configuration := range location.ListCurrentConfigurations(i.newest.Configuration, i.pending) {
		for _, member := range configuration.Members {
			if i.findAnswer(member) == nil {
				i.queryMember(member)
			}
			if found := i.findAnswer(member); !slices.Contains(required, found) {
				required = append(required, found)
			}
		}
	}
	if i.outstandingCount > 0 {
		return
	}
	if !i.hasRereadRecord && i.Directory.HasRevivedHomeShard(i.key) && i.lacksQuorumPermanently(required) {
		i.rereadRecord()
		return
	}
	i.done(required)
}

func (i *inspection) lacksQuorumPermanently(answers []*answer) bool {
	diagnosis, _ := i.diagnoseGroup(answers)
	return diagnosis.Condition == wire.Condition_CONDITION_REVIVABLE || diagnosis.Condition == wire.Condition_CONDITION_DESTROYED
}

// rereadRecord finds a move that the revived home shard had missed.
func (i *inspection) rereadRecord() {
	i.hasRereadRecord = true
	i.awaitReregistration(func(err error) {
		i.Directory.ReadHomeShard(i.key, func(registered *wire.Record, failure *wire.Error) {
			i.newest, i.recordError = location.Newest(i.newest, registered), err
			if failure != nil {
				i.recordError = fmt.Errorf("its home shard does not answer: %s", failure.Message)
			}
			i.queryMembers()
		})
	})
}

func (i *inspection) queryMember(member *wire.Member) {
	added := &answer{member: member}
	i.answers = append(i.answers, added)
	if i.Membership.IsLost(member.Node) {
		added.report = &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST}
		return
	}
	i.outstandingCount++
	newest := i.newest.Configuration
	queries := &wire.QueryBatch{Queries: []*wire.Query{{Key: i.key, GroupId: newest.GroupId, Generation: newest.Generation, ReplicaId: member.ReplicaId}}}
	message := &wire.Message{Body: &wire.Message_QueryBatch{QueryBatch: queries}}
	i.Links.GetPeer(member.Node).Call(message, callTimeout, func(reply *wire.Message, _ error) {
		i.outstandingCount--
		for _, report := range reply.GetReportBatch().GetReports() {
			added.report = report
			i.newest = location.Newest(i.newest, report.Record)
			i.pending = append(i.pending, report.Pending...)
		}
		i.queryMembers()
	})
}

// diagnoseGroup also returns the replica with the most recent log, if the group is revivable.
func (i *inspection) diagnoseGroup(answers []*answer) (diagnosis *wire.Diagnosis, survivor *answer) {
	configuration := i.newest.Configuration
	isPresent := func(member *wire.Member) bool { return i.findAnswer(member).isPresent() }
	// A restarted replica of a home shard never recovers while two others are lost (I8), and a member that
	// has not answered may be lost.
	absent := slices.DeleteFunc(slices.Clone(answers), (*answer).isPresent)
	if location.HasQuorum(configuration, isPresent) && (!location.IsShardKey(i.key) || len(absent) < 2) {
		return &wire.Diagnosis{}, nil
	}
	if i.recordError != nil && !configuration.Deleted {
		return newUndecided("%v", i.recordError), nil
	}
	diagnosis = &wire.Diagnosis{Condition: wire.Condition_CONDITION_DESTROYED}
	for _, candidate := range answers {
		switch node := candidate.member.Node; {
		case candidate.report == nil:
			return newUndecided("node %q at site %q does not answer: start it, or declare it lost", node.Name, node.Site), nil
		case !candidate.isPresent():
			diagnosis.LostNodes = append(diagnosis.LostNodes, node.Name)
		case survivor == nil || survivor.getLastPosition().IsBefore(candidate.getLastPosition()):
			survivor = candidate
		}
	}
	if survivor != nil {
		diagnosis.Condition, diagnosis.Survivor = wire.Condition_CONDITION_REVIVABLE, survivor.member.Node.Name
	} else if configuration.Deleted {
		return &wire.Diagnosis{}, nil
	}
	return diagnosis, survivor
}
