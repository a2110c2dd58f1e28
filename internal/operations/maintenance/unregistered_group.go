package maintenance

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// After two revivals of a home shard, an old disk may register a group whose ID was created again between them. The
// later group's replicas are then suspended, and the next generation of the registered one would supersede it.

// findUnregisteredSuccessor sets i.unregistered if a reachable node knows such a group.
func (i *inspection) findUnregisteredSuccessor(done func()) {
	own := i.newest.Configuration
	if own.Deleted || i.recordError != nil || !i.Directory.MayHaveUnregisteredSuccessor(i.key, i.newest) {
		done()
		return
	}
	i.searchAllNodes(i.key, func(record *wire.Record) {
		if found := record.GetConfiguration(); found.GetGeneration() <= own.Generation || found.GroupId == own.GroupId || found.Deleted {
			done()
			return
		}
		// record is a hint, which may outlast the replicas of its group.
		successor := &inspection{Executor: i.Executor, key: i.key, newest: record, hasRereadRecord: true}
		successor.done = func(answers []*answer) {
			mayHaveReplica := slices.ContainsFunc(answers, func(a *answer) bool { return a.report == nil || a.isPresent() })
			if mayHaveReplica && !successor.newest.Configuration.Deleted {
				i.unregistered = successor.newest
			}
			done()
		}
		successor.queryMembers()
	})
}

// diagnoseConflict completes the diagnosis of the registered group, whose survivor may be nil, if i.unregistered is set.
func (i *inspection) diagnoseConflict(diagnosis *wire.Diagnosis, survivor *answer) *wire.Diagnosis {
	owner := location.Owner(i.unregistered).GetName()
	if survivor != nil {
		return newUndecided("node %q has a replica of an older document with this ID, and node %q owned a newer one: "+
			"unmount the disks of the one to discard", survivor.member.Node.Name, owner)
	}
	diagnosis.Condition, diagnosis.Survivor = wire.Condition_CONDITION_REVIVABLE, owner
	return diagnosis
}

// reviveRegisteredSurvivor first confirms a registration that may be tentative, because a newer group
// could otherwise replace it during the revival, and both would serve.
func (i *inspection) reviveRegisteredSurvivor(survivor *answer, diagnosis *wire.Diagnosis, done func(*wire.Diagnosis)) {
	if !i.Directory.MayHaveUnregisteredSuccessor(i.key, i.newest) {
		i.reviveSurvivor(survivor, diagnosis, done)
		return
	}
	i.Directory.ConfirmRegistration(i.key, i.newest, func(registered *wire.Record, failure *wire.Error) {
		switch {
		case failure != nil:
			done(newUndecided("its home shard does not answer: %s", failure.Message))
		case registered.GetConfiguration().GetGroupId() != i.newest.Configuration.GroupId:
			done(newUndecided("its home shard has registered another document with this ID"))
		default:
			i.reviveSurvivor(survivor, diagnosis, done)
		}
	})
}

// registerSuccessor registers i.unregistered in place of a group without replicas, and revives it if it has no quorum.
func (i *inspection) registerSuccessor(done func(*wire.Diagnosis)) {
	group := &wire.KeyedRecord{Key: i.key, Record: i.unregistered}
	i.Directory.ReplaceRegistration(group, i.registered, func(registered *wire.Record, failure *wire.Error) {
		switch {
		case failure != nil:
			done(newUndecided("its home shard did not register the newer document with this ID: %s", failure.Message))
		case !location.IsNewer(registered, i.registered):
			done(newUndecided("its home shard refused the newer document with this ID"))
		default:
			i.inspectGroup(i.key, &wire.Inspection{Record: registered, Revive: true}, done)
		}
	})
}
