package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestAnswerFromBeforeTheCloseConfirmsNoReadOfAResumedTerm(t *testing.T) {
	f, replyCount := newOwnerFixture(t), 0
	startRead := func() (answer func()) {
		f.ReplyWhenConfirmed(func(*wire.Response) { replyCount++ }, func() *wire.Response { return &wire.Response{} })
		heartbeat := f.endTurn()[0]
		return func() {
			f.receiveMessage(raftpb.MsgHeartbeatResp, &wire.RaftMessage{From: 2, Term: heartbeat.Term, Index: heartbeat.Index})
		}
	}
	answerOldRead := startRead()
	answerOldRead()
	f.closeIdle()
	f.Replica = f.engine.Load(f.key)
	require.True(t, f.resumeTerm())
	f.endTurn()

	answerNewRead := startRead()
	answerOldRead()
	require.Equal(t, 1, replyCount)
	answerNewRead()
	require.Equal(t, 2, replyCount)
}

func TestAnswerToAReadCausesNoSecondCopyOfAnAppend(t *testing.T) {
	f := newOwnerFixture(t)
	f.Propose([]byte("edit"))
	f.ReplyWhenConfirmed(func(*wire.Response) {}, func() *wire.Response { return &wire.Response{} })
	f.endTurn()
	answerHeartbeat := func() []*wire.RaftMessage {
		f.receiveMessage(raftpb.MsgHeartbeatResp, &wire.RaftMessage{From: 2, Term: f.Term(), Index: f.core.Leader().ReadCount()})
		return f.endTurn()
	}
	require.Empty(t, answerHeartbeat())
	require.Len(t, answerHeartbeat(), 1, "the answer to a retransmission")
}

// reopenGroup closes the group and resumes its term for a read, and returns the read's heartbeat.
func (f *fixture) reopenGroup(t *testing.T) *wire.RaftMessage {
	f.closeIdle()
	f.endTurn()
	f.Replica = f.engine.Load(f.key)
	f.AwaitOwner(func() {
		f.ReplyWhenConfirmed(func(*wire.Response) {}, func() *wire.Response { return &wire.Response{} })
	})
	require.True(t, f.IsOwner())
	return f.endTurn()[0]
}

func TestResumedOwnerProbesOnlyMembersThatMayLackItsLog(t *testing.T) {
	for name, test := range map[string]struct {
		from, missingCount uint64
		isProbed           bool
	}{
		"current":                          {from: 2},
		"old disk":                         {from: 2, missingCount: 1, isProbed: true},
		"not known to have synced its log": {from: 3, isProbed: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOwnerFixture(t)
			heartbeat := f.reopenGroup(t)
			last := f.log.Last()
			f.receiveMessage(raftpb.MsgHeartbeatResp, &wire.RaftMessage{
				From: test.from, Term: f.Term(), Index: heartbeat.Index, LogTerm: last.Term, RejectHint: last.Index - test.missingCount,
			})
			require.Equal(t, test.isProbed, len(f.endTurn()) > 0)
			require.Equal(t, test.isProbed, f.findProgress(test.from).MatchIndex() == 0)
		})
	}
}

func TestOpenAndCloseWithoutAnEditWriteNothing(t *testing.T) {
	f := newOwnerFixture(t)
	f.reopenGroup(t)
	f.host.writeCount = 0
	f.reopenGroup(t)
	require.Zero(t, f.host.writeCount)
}
