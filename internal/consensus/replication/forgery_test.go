package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestMessageInTheNameOfAnotherNodesReplicaIsIgnored(t *testing.T) {
	f := newFixture(t)
	stranger := f.engine.links.GetPeer(&wire.Node{Name: "stranger", Site: "stranger"})
	f.election.campaignWithoutPreVote()
	f.syncDisk()
	term := f.Term()
	for _, forged := range []*wire.RaftMessage{{Type: int32(raftpb.MsgVoteResp), Term: term}, {Type: int32(raftpb.MsgApp), Term: term + 5}} {
		forged.GroupId, forged.From, forged.To = f.Configuration().GroupId, 2, f.ID()
		f.engine.HandleRaftMessage(stranger, f.key, forged)
		f.syncDisk()
		require.Zero(t, f.core.LeaderID())
		require.Equal(t, term, f.Term())
	}
	header := &wire.TransferHeader{Record: f.Record(), ReplicaId: f.ID(), SenderId: 2, Term: term + 5, AppliedTerm: term + 5, AppliedIndex: 9}
	require.ErrorContains(t, f.engine.NewImport(f.key).Install(stranger, header), "does not come from")

	f.receiveMessage(raftpb.MsgVoteResp, &wire.RaftMessage{From: 2, Term: term})
	f.syncDisk()
	require.Equal(t, f.ID(), f.core.LeaderID(), "the same vote from its own node elects the replica")
}
