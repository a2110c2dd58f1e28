package directory

import (
	"cmp"
	"errors"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	memberTimeout = 5 * time.Second
	// dormantGracePeriod is how long a creator has before its dormant replicas are resolved without it.
	dormantGracePeriod = 10 * time.Second
	dormantReviewLimit = 1024
)

// CreateDocument prepares a new group and asks the home shard to register it. done receives the record of
// whichever group is registered.
func (d *Directory) CreateDocument(creation routing.Creation, done func(*wire.Record, *wire.Error)) {
	fail := func(cause any) {
		failure := wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the document could not be created: %v", cause)
		err, _ := cause.(error)
		failure.IsDiskFull = errors.Is(err, host.ErrNoDiskSpace)
		if creation.IsSpeculative {
			done(nil, failure)
			return
		}
		// The document may exist: a lookup is only a hint, and its replicas refuse a second group.
		d.ReadHomeShard(creation.Key, func(registered *wire.Record, readFailure *wire.Error) {
			if registered != nil {
				failure = nil
			} else if readFailure == nil && errors.Is(err, location.ErrUnsatisfiable) {
				failure = wire.NewError(wire.ErrorCode_ERROR_CODE_RESIDENCY_UNSATISFIABLE, "%v", err)
			}
			done(registered, failure)
		})
	}
	residency := creation.Creator.GetResidency().GetLabel()
	d.chooseMembers(location.Group{Key: creation.Key, Residency: residency}, func(members []*wire.Member, err error) {
		if err != nil {
			fail(err)
			return
		}
		group := &wire.KeyedRecord{Key: creation.Key, Record: d.newFirstRecord(creation.Key, members)}
		group.Record.Configuration.CreatedByRestore = creation.Creator.GetRestore() != nil
		group.Record.Configuration.CreatedByCopy = creation.Creator.GetRestore().IsUnfinishedCopy()
		group.Record.Configuration.RequestId = creation.Creator.GetRequestId()
		group.Record.Configuration.Residency = residency
		// The next attempt chooses another node in place of one whose disk has stalled.
		d.callMembers([]*wire.KeyedRecord{group}, (*link.Peer).CallDurable, newPrepare, func(err error) {
			if err == nil && !creation.ShouldRegister(group.Record.Configuration.GroupId) {
				err = errors.New("it is no longer needed")
			}
			if err != nil {
				d.discardGroup(group)
				fail(err)
				return
			}
			d.registerGroup(group, creation, func(registered *wire.Record, failure *wire.Error) {
				if registered == nil && failure == nil {
					fail("a replica timed out and aborted the group")
				} else {
					done(registered, failure)
				}
			})
		})
	})
}

// registerGroup tells the members of a prepared group what its home shard has decided.
func (d *Directory) registerGroup(group *wire.KeyedRecord, creation routing.Creation, done func(*wire.Record, *wire.Error)) {
	command := &wire.ShardCommand{Create: group, IsSpeculative: creation.IsSpeculative}
	request := &wire.Request{Operation: &wire.Request_ShardCommand{ShardCommand: command}}
	d.router.Submit(location.HomeShardKey(group.Key), request, func(response *wire.Response, _ *link.Peer) {
		registered, failure := response.Registered, response.Error
		switch {
		case response.IsUnsent:
			// The aborts of its members would triple the load of a shard that is already too busy.
			d.discardGroup(group)
		case registered == nil:
		case !isSameGroup(registered, group.Record):
			d.discardGroup(group)
		case creation.Creator.GetCreate() != nil:
			// Any other request goes on to the owner, and starts the group itself.
			d.StartGroups(location.Owner(group.Record), []*wire.KeyedRecord{group}, func(error) {})
		}
		done(registered, failure)
	})
}

// discardGroup saves the members of group an abort each. Its creator calls it only if it has never asked for
// the registration, or if the key belongs to another group, which is final (I6).
func (d *Directory) discardGroup(group *wire.KeyedRecord) {
	discard := &wire.Prepare{DiscardedGroupId: group.Record.Configuration.GroupId}
	for _, member := range group.Record.Configuration.Members {
		d.links.GetPeer(member.Node).Send(&wire.Message{Key: group.Key, Body: &wire.Message_Prepare{Prepare: discard}})
	}
}

func isSameGroup(record, other *wire.Record) bool {
	return record.GetConfiguration().GetGroupId() == other.GetConfiguration().GetGroupId()
}

// PrepareGroups has every member of groups store a dormant replica.
func (d *Directory) PrepareGroups(groups []*wire.KeyedRecord, done func(error)) {
	d.callMembers(groups, (*link.Peer).Call, newPrepare, done)
}

// StartGroups has node start its dormant replicas of the chosen groups.
func (d *Directory) StartGroups(node *wire.Node, groups []*wire.KeyedRecord, done func(error)) {
	d.links.GetPeer(node).Call(newStart(groups), memberTimeout, func(reply *wire.Message, err error) { done(wire.CheckOutcome(reply, err)) })
}

func newPrepare(groups []*wire.KeyedRecord) *wire.Message {
	return &wire.Message{Body: &wire.Message_Prepare{Prepare: &wire.Prepare{Groups: groups}}}
}

func newStart(groups []*wire.KeyedRecord) *wire.Message {
	return &wire.Message{Body: &wire.Message_Start{Start: &wire.Start{Groups: groups}}}
}

// callMethod is Call or CallDurable of link.Peer.
type callMethod func(*link.Peer, *wire.Message, time.Duration, func(*wire.Message, error)) *link.Call

// callMembers calls each node once, with its share of groups.
func (d *Directory) callMembers(
	groups []*wire.KeyedRecord, call callMethod, newMessage func([]*wire.KeyedRecord) *wire.Message, done func(error),
) {
	var peers []*link.Peer
	shares := map[*link.Peer][]*wire.KeyedRecord{}
	for _, group := range groups {
		for _, member := range group.Record.Configuration.Members {
			peer := d.links.GetPeer(member.Node)
			if shares[peer] == nil {
				peers = append(peers, peer)
			}
			shares[peer] = append(shares[peer], group)
		}
	}
	var firstError error
	host.RunForEach(peers, func(peer *link.Peer, finish func()) {
		call(peer, newMessage(shares[peer]), memberTimeout, func(reply *wire.Message, err error) {
			firstError = cmp.Or(firstError, wire.CheckOutcome(reply, err))
			finish()
		})
	}, func() { done(firstError) })
}

// HandlePrepare stores dormant replicas durably, or discards one. It refuses a new document with
// capacityError, unless that is nil.
func (d *Directory) HandlePrepare(from *link.Peer, message *wire.Message, capacityError error) {
	if groupID := message.GetPrepare().DiscardedGroupId; groupID != 0 {
		d.engine.Catalog().DeleteDormant(message.Key, groupID)
		return
	}
	var firstError error
	for _, group := range message.GetPrepare().Groups {
		if capacityError != nil && !location.IsShardKey(group.Key) {
			firstError = capacityError
			break
		}
		if d.IsVoid(group.Key) {
			firstError = errors.New("the node has not compared its replicas with the revived home shard")
			break
		}
		firstError = cmp.Or(firstError, d.engine.Prepare(group))
	}
	d.dormantTimer.RunWithin(dormantGracePeriod)
	d.env.Disk.AfterSync(func() { from.Reply(message, wire.NewOutcome(firstError)) })
}

// HandleStart starts the dormant replicas of chosen groups, and elects those that it is to own.
func (d *Directory) HandleStart(from *link.Peer, message *wire.Message) {
	if d.links.ClusterID() == 0 {
		// The arbiter may have the only copy of the ID. If that were lost, started shards would refuse every later init.
		from.Reply(message, wire.NewOutcome(errors.New("the node has not received the cluster's ID yet")))
		return
	}
	for _, group := range message.GetStart().Groups {
		if d.engine.StartDormant(group.Key, group.Record.Configuration.GroupId) && location.Owner(group.Record).Name == d.env.Self.Name {
			d.engine.Load(group.Key).AwaitOwner(func() {})
		}
	}
	d.env.Disk.AfterSync(func() { from.Reply(message, wire.NewOutcome(nil)) })
}

// reviewDormant resolves the replicas that were already dormant at the previous review.
func (d *Directory) reviewDormant() {
	previous := d.dormantGroups
	d.dormantGroups = map[uint64]bool{}
	for _, group := range d.engine.Catalog().ListDormant(dormantReviewLimit) {
		groupID := group.Record.Configuration.GroupId
		if previous[groupID] {
			d.resolveDormant(group)
		}
		d.dormantGroups[groupID] = true
		d.dormantTimer.RunWithin(dormantGracePeriod)
	}
}

// resolveDormant starts or deletes a dormant replica, as its arbiter has decided (I6).
func (d *Directory) resolveDormant(group *wire.KeyedRecord) {
	done := func(chosen *wire.Record, failure *wire.Error) {
		// A home shard that nobody has started cannot be read. Its arbiter may have lost the choice with its disk.
		groupID := group.Record.Configuration.GroupId
		isInitialShard := group.ProposedClusterId != 0 && group.ProposedClusterId == d.links.ClusterID()
		if isSameGroup(chosen, group.Record) || failure != nil && isInitialShard {
			if d.engine.StartDormant(group.Key, groupID) {
				d.engine.Load(group.Key).Wake()
			}
		} else if failure == nil {
			d.engine.Catalog().DeleteDormant(group.Key, group.Record.Configuration.GroupId)
		}
	}
	if location.IsShardKey(group.Key) {
		d.ReadHomeShard(group.Key, done)
	} else {
		d.writeHomeShard(group.Key, &wire.ShardCommand{Abort: group}, done)
	}
}
