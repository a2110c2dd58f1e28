package recovery

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

// stopTokenTimeout bounds the wait for a peer that is slow but not suspected.
const stopTokenTimeout = 2 * time.Second

var cleanStopKey = disk.TableNode.Key("clean-stop")

// DistributeStopToken leaves a new token with the members of this node's groups (rule 6). The caller
// passes the resulting record to WriteCleanStop.
func (r *Recovery) DistributeStopToken(done func(*wire.CleanStop)) {
	stop := &wire.CleanStop{BootId: r.env.BootID, Token: r.env.NewID()}
	if r.env.ClusterVersion.IsFinalized() {
		stop.StartCount = r.links.GetStartCount()
	}
	request := &wire.Message{Body: &wire.Message_StopToken{StopToken: &wire.StopToken{Token: stop.Token}}}
	peers := slices.DeleteFunc(slices.Clone(r.links.Peers()), func(peer *link.Peer) bool {
		return peer.IsSelf() || r.engine.Catalog().CountShared(peer) == 0
	})
	host.RunForEach(peers, func(peer *link.Peer, finish func()) {
		peer.Call(request, stopTokenTimeout, func(reply *wire.Message, err error) {
			if wire.CheckOutcome(reply, err) == nil {
				stop.Holders = append(stop.Holders, peer.Node().Name)
			}
			finish()
		})
	}, func() {
		slices.Sort(stop.Holders)
		done(stop)
	})
}

// WriteCleanStop stores stop. The boot must neither sync nor send anything after this turn, so that a
// disk with the record has every vote and every acknowledgement of the boot.
func (r *Recovery) WriteCleanStop(stop *wire.CleanStop) {
	r.env.Disk.Set(cleanStopKey, disk.Encode(stop))
}

// lastStop is what a boot knows of the end of the previous one.
type lastStop struct {
	// record is nil unless the disk is from a clean stop.
	record *wire.CleanStop
	// isErased is set once no copy of the disk that is made from now on can present the token.
	isErased bool
}

// takeFromDisk moves the record into memory, and calls done when replicas may recover.
func (l *lastStop) takeFromDisk(store *host.Disk, done func()) {
	finish := func() {
		l.isErased = true
		done()
	}
	stored, found := store.Get(cleanStopKey)
	if !found {
		finish()
		return
	}
	l.record = disk.Decode[wire.CleanStop](stored)
	store.Delete(cleanStopKey)
	store.AfterSync(finish)
}

func (l *lastStop) isHolder(member *wire.Member) bool {
	_, found := slices.BinarySearch(l.record.Holders, member.Node.Name)
	return found
}

// isConfirmed reports whether the holders in answers know of no boot that has used the replica with state
// since the stop. Such a boot had to query every holder, which would now refuse the token. The quorums
// show that the group has not moved on to members that could have let it recover without the holders.
func (l *lastStop) isConfirmed(state *wire.ReplicaState, newest *wire.Configuration, answers round) bool {
	stored := state.Record.Configuration
	hasNotAccepted := func(member *wire.Member) bool {
		return l.isHolder(member) && !answers.findReport(member.ReplicaId).GetAcceptsToken()
	}
	if !slices.ContainsFunc(stored.Members, l.isHolder) || slices.ContainsFunc(stored.Members, hasNotAccepted) {
		return false
	}
	isCounted := func(member *wire.Member) bool {
		// A node that has left the group and joined it again may have missed a boot in between.
		hasRejoined := slices.ContainsFunc(newest.Members, func(other *wire.Member) bool {
			return other.Node.Name == member.Node.Name && other.ReplicaId >= stored.NextReplicaId
		})
		return member.ReplicaId == state.ReplicaId || l.isHolder(member) && !hasRejoined && answers.findReport(member.ReplicaId).GetIntact()
	}
	return location.HasQuorum(stored, isCounted) && location.HasQuorum(newest, isCounted)
}

// resumeVerdict says what a replica still needs in order to resume after a clean stop, from most to least.
type resumeVerdict uint8

const (
	resumeRefused resumeVerdict = iota
	resumeNeedsHomeShard
	resumeAllowed
)

// evaluateToken is rule 7. The holders alone prove nothing while a member is silent, because they may be removed
// or superseded processes that still run. A later boot can then have replaced them with the help of that member.
func (l *lastStop) evaluateToken(key string, state *wire.ReplicaState, newest *wire.Configuration, answers round) resumeVerdict {
	if !l.isConfirmed(state, newest, answers) {
		return resumeRefused
	}
	// A later boot of a home shard's replica accepts lost voters in one failure domain only (rule 5), so it has queried one
	// of two holders. A single holder and the old disk are a majority of three voters, which is beyond the fault model.
	if location.IsShardKey(key) {
		return resumeAllowed
	}
	var hasUnconfirmedMember, hasUnconfirmedOldVoter, hasUnawareJoiner bool
	for _, member := range newest.Members {
		if member.ReplicaId == state.ReplicaId {
			continue
		}
		isJoining := member.Role == wire.Role_ROLE_LEARNER || member.Role == wire.Role_ROLE_INCOMING
		isStored := member.ReplicaId < state.Record.Configuration.NextReplicaId
		hasUnawareJoiner = hasUnawareJoiner || isJoining && (!isStored || !l.isHolder(member))
		isIntact := answers.findReport(member.ReplicaId).GetIntact()
		// An earlier boot may have resumed by rule 13 without the only holder.
		hasUnconfirmedMember = hasUnconfirmedMember || !isIntact || !l.isHolder(member)
		hasUnconfirmedOldVoter = hasUnconfirmedOldVoter || !isIntact && location.IsVoter(member) && !isJoining
	}
	switch {
	case !hasUnconfirmedMember:
		return resumeAllowed
	case hasUnconfirmedOldVoter && hasUnawareJoiner:
		// The home shard knows that a move has begun, but need not know that a later boot has finished it.
		// That boot would have queried every learner in the stored configuration.
		return resumeRefused
	default:
		return resumeNeedsHomeShard
	}
}

// resumeAfterCleanStop ends the recovery of a replica that was intact at a clean stop, as soon as the answers
// allow it. The survey then continues as a comparison.
func (s *survey) resumeAfterCleanStop(required round) {
	stop := &s.lastStop
	if stop.record == nil || s.state.RecoveredBootId != stop.record.BootId || !s.engine.HasReachedMinimum(s.key, s.state) {
		return
	}
	s.queryMembers(s.state.Record.Configuration)
	verdict := stop.evaluateToken(s.key, s.state, s.newest.Configuration, s.round)
	if verdict == resumeRefused {
		verdict = s.evaluateLastBoot(required)
	}
	if verdict == resumeNeedsHomeShard {
		verdict = s.consultHomeShard(required)
	}
	if verdict == resumeAllowed {
		s.forgetRecovery(s.key)
		s.engine.ResumeReplica(s.key, s.state)
	}
}

// consultHomeShard registers the stop at the home shard and then reads it, and allows the resumption after both. Neither
// waits for the missing answers, because a query to a machine that is down takes seconds to fail.
func (s *survey) consultHomeShard(required round) resumeVerdict {
	switch registration := s.getRegistration(s.key); {
	case registration.status == registrationAccepted && s.phase == phaseHomeRead:
		return resumeAllowed
	case registration.status == registrationRefused || s.phase != phaseQuerying || !slices.ContainsFunc(required, (*answer).isMissing):
	case registration.status == registrationAccepted:
		s.recordBlockReason(blockReason{cause: causeHomeShard})
		s.readHomeShard()
	default:
		s.recordBlockReason(blockReason{cause: causeHomeShard})
		s.registerStop(registration)
	}
	return resumeNeedsHomeShard
}
