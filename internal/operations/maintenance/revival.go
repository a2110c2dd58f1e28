package maintenance

import (
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

// revivalGap is added to the highest known term and replica ID. The lost replicas were a quorum, so
// they may have used higher ones that only some route cache remembers.
const revivalGap = 1000

// confirmUnavailable checks that no owner answers, in case the group lives on in a configuration that
// the inspection has not found. Then it revives the group if that was requested.
func (i *inspection) confirmUnavailable(survivor *answer, diagnosis *wire.Diagnosis) {
	i.Router.Submit(i.key, wire.NewLocateRequest(), func(response *wire.Response, _ *link.Peer) {
		switch {
		case !response.Error.IsRetryable():
			i.done(&wire.Diagnosis{})
		case i.shouldRevive && survivor != nil:
			i.reviveSurvivor(survivor, diagnosis)
		default:
			i.done(diagnosis)
		}
	})
}

func (i *inspection) reviveSurvivor(survivor *answer, diagnosis *wire.Diagnosis) {
	request := &wire.Revive{
		GroupId: i.newest.Configuration.GroupId, ReplicaId: survivor.member.ReplicaId,
		LastTerm: survivor.report.LastTerm, LastIndex: survivor.report.LastIndex, Term: i.newest.Epoch + revivalGap,
	}
	for _, known := range i.answers {
		request.Term = max(request.Term, known.report.GetTerm()+revivalGap)
	}
	for _, configuration := range append(i.pending, i.newest.Configuration) {
		request.NextReplicaId = max(request.NextReplicaId, configuration.NextReplicaId+revivalGap)
	}
	message := &wire.Message{Key: i.key, Body: &wire.Message_Revive{Revive: request}}
	i.Links.GetPeer(survivor.member.Node).Call(message, callTimeout, func(reply *wire.Message, err error) {
		switch response := reply.GetResponse(); {
		case err != nil:
			i.done(newUndecided("node %q did not confirm the revival, which may have taken effect: %v", diagnosis.Survivor, err))
		case response.Error != nil:
			i.done(newUndecided("node %q refused: %s", diagnosis.Survivor, response.Error.Message))
		default:
			diagnosis.Condition, diagnosis.Seq = wire.Condition_CONDITION_REVIVED, response.Page.GetSeq()
			i.done(diagnosis)
		}
	})
}

// HandleRevive revives this node's replica.
func (e *Executor) HandleRevive(from *link.Peer, message *wire.Message) {
	response := &wire.Response{Page: &wire.Page{}}
	if replica, err := e.Engine.Revive(message.Key, message.GetRevive()); err != nil {
		response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	} else {
		if split, isSplit := replica.StateMachine().(*document.Split); isSplit {
			response.Page.Seq = split.Seq()
		}
		e.Env.Logger.Warn("revived a group from this replica; later acknowledged writes may be lost",
			"key", message.Key, "seq", response.Page.Seq)
	}
	e.Env.Disk.AfterSync(func() { from.Reply(message, wire.NewResponseMessage(response)) })
}
