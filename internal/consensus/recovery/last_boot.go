package recovery

import (
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// When all nodes stop, their tokens go with their memory. A replica still resumes without one member if every earlier boot
// that could have used it would have been noticed: by the other members, or by the home shard (rule 13).

// minShardVoterCount voters leave three that confirm. Any recovery since the stop has reached two of those.
const minShardVoterCount = 5

// mayResumeByLastBoot reports whether the stop was one whose successors register themselves.
func (l *lastStop) mayResumeByLastBoot() bool { return l.record.GetStartCount() > 0 }

// evaluateLastBoot is rule 13 for the replica with state, whose stored configuration is the newest one.
func (l *lastStop) evaluateLastBoot(key string, state *wire.ReplicaState, answers round) resumeVerdict {
	configuration := state.Record.Configuration
	var unconfirmedCount, confirmingHolderCount int
	for _, member := range configuration.Members {
		report := answers.findReport(member.ReplicaId)
		switch {
		case member.Role != wire.Role_ROLE_VOTER || len(report.GetPending()) > 0:
			return resumeRefused
		case member.ReplicaId == state.ReplicaId:
		case report.GetStatus() != wire.ReplicaStatus_REPLICA_STATUS_PRESENT || report.GetAskerPreviousBootId() != l.record.BootId:
			unconfirmedCount++
		case l.isHolder(member):
			confirmingHolderCount++
		}
	}
	hasUsableToken := location.HasQuorum(configuration, func(voter *wire.Member) bool { return voter.ReplicaId == state.ReplicaId || l.isHolder(voter) })
	switch {
	case unconfirmedCount > 1 || location.IsMoving(configuration) || configuration.Deleted || len(configuration.Members) < location.MinVoterCount:
		return resumeRefused
	case !location.IsShardKey(key):
		return resumeNeedsHomeShard
	// A home shard has no other group at which to register, and two of its former voters may have old disks.
	case len(configuration.Members) < minShardVoterCount || hasUsableToken && confirmingHolderCount < 2:
		return resumeRefused
	default:
		return resumeAllowed
	}
}

// evaluateLastBoot waits until a query has failed, so that an ordinary start needs no home shard.
func (s *survey) evaluateLastBoot(required round) resumeVerdict {
	if !s.lastStop.mayResumeByLastBoot() || s.hasNewerConfiguration() || s.round.isAwaited() || !slices.ContainsFunc(required, (*answer).isMissing) {
		return resumeRefused
	}
	if _, pending := s.engine.InspectLog(s.key, s.state); len(pending) > 0 || location.IsShardKey(s.key) && s.isShardSuperseded(s.collectReported()) {
		return resumeRefused
	}
	return s.lastStop.evaluateLastBoot(s.key, s.state, s.round)
}

func (s *survey) collectReported() round {
	return slices.DeleteFunc(slices.Clone(s.round), (*answer).isMissing)
}

// stopRegistration is this boot's registration of the last stop at one home shard.
type stopRegistration struct {
	status registrationStatus
	// waiters is not empty while a request is in flight.
	waiters []func(*wire.Error)
}

type registrationStatus uint8

const (
	registrationUnknown registrationStatus = iota
	registrationAccepted
	// registrationRefused says that another boot has used the stop, or may have.
	registrationRefused
)

// getRegistration returns the registration at the home shard of key. A stop before the finalization needs none.
func (r *Recovery) getRegistration(key string) *stopRegistration {
	shardIndex := location.HomeShardIndex(key)
	if r.registrations[shardIndex] == nil {
		r.registrations[shardIndex] = &stopRegistration{}
		if !r.lastStop.mayResumeByLastBoot() {
			r.registrations[shardIndex].status = registrationAccepted
		}
	}
	return r.registrations[shardIndex]
}

// registerStop continues the survey when the home shard has decided, or ends it if the request fails.
func (s *survey) registerStop(registration *stopRegistration) {
	s.phase = phaseReadingHome
	s.homeReadCount++
	readNumber := s.homeReadCount
	registration.waiters = append(registration.waiters, func(failure *wire.Error) {
		switch {
		case s.phase != phaseReadingHome || s.homeReadCount != readNumber:
		case failure != nil:
			s.finishSurvey(false)
		default:
			s.phase = phaseQuerying
			s.advanceSurvey()
		}
	})
	if len(registration.waiters) > 1 {
		return
	}
	shardKey := location.HomeShardKey(s.key)
	s.handler.RegisterStop(shardKey, s.lastStop.record, func(isRegistered bool, failure *wire.Error) {
		if s.homeReader.failures[shardKey] = failure; isRegistered {
			registration.status = registrationAccepted
		} else if failure == nil {
			registration.status = registrationRefused
		}
		waiters := registration.waiters
		registration.waiters = nil
		// The router may answer at once, while a waiter is still in advanceSurvey.
		s.env.Clock.AfterFunc(0, func() {
			for _, resume := range waiters {
				resume(failure)
			}
		})
	})
}
