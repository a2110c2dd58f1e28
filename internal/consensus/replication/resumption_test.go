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
