package invariant

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/bivane/fabric/internal/consensus/raft"
	"github.com/bivane/fabric/internal/format/wire"
)

// campaign is a replica's last request for votes.
type campaign struct {
	term uint64
	// last is the end of the candidate's log, and committed the group's last commit, at the first request.
	last, committed raft.Position
}

func (b *bootHistory) noteCampaign(key string, message *wire.RaftMessage) {
	if raftpb.MessageType(message.Type) != raftpb.MsgVote {
		return
	}
	if replica := b.replicas[replicaName{message.GroupId, message.From}]; replica.campaign.term != message.Term {
		replica.campaign = campaign{message.Term, getLastPosition(message), b.monitor.GetGroup(key).LastCommitted()}
	}
}

// checkElectedLog checks I9 at the election that must precede any commit or answer of a superseded
// configuration: a winner has every entry that was committed before it asked for votes. The check
// uses real time, because the terms of a second group say nothing about those of the first.
func (b *bootHistory) checkElectedLog(group *Group, replicaID, term uint64) {
	won := b.replicas[replicaName{group.id, replicaID}].campaign
	if won.term != term || !won.last.IsBefore(won.committed) {
		return
	}
	kind, used := "I8 owner lacks a commit", ReadState(b.written, group.key).Record.Configuration
	if used.Index < group.Configuration().Index {
		kind = "I9 superseded configuration elects an owner"
	}
	b.monitor.reportf(kind, "%s won term %d of %s with its log at %v after the commit of %v, in configuration %d of %s; "+
		"configuration %d is committed and %d is published", b.node, term, group.key, won.last, won.committed,
		used.Index, b.monitor.describeMembers(used), group.Configuration().Index, group.publishedIndex)
}

func (m *Monitor) describeMembers(configuration *wire.Configuration) (descriptions []string) {
	for _, member := range configuration.Members {
		node := m.nodes[member.Node.Name]
		descriptions = append(descriptions, fmt.Sprintf("%s(removed=%t disk_losses=%d)",
			member.Node.Name, node.isDeclaredLost, len(node.lostDisks)-m.bootLossCounts[member.BootId]))
	}
	return descriptions
}
