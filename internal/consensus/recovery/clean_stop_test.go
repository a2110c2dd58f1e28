package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

// newConfiguration returns a configuration whose replica ID n is a voter on the node that letter n of
// nodeNames names. A dash stands for a removed replica.
func newConfiguration(nodeNames string) *wire.Configuration {
	configuration := &wire.Configuration{NextReplicaId: uint64(len(nodeNames)) + 1}
	for index, name := range strings.Split(nodeNames, "") {
		if name != "-" {
			configuration.Members = append(configuration.Members, &wire.Member{ReplicaId: uint64(index) + 1, Node: &wire.Node{Name: name}})
		}
	}
	return configuration
}

// Node A presents its token. Each refusal corresponds to a counterexample of model/recovery.
func TestTokenConfirmation(t *testing.T) {
	for name, c := range map[string]struct {
		stored, newest, holders, acceptors, intact string
		isConfirmed                                bool
	}{
		"one holder and a silent voter":          {"ABC", "ABC", "B", "B", "B", true},
		"the silent voter was replaced":          {"ABC", "AB-D", "B", "B", "B", true},
		"a holder outside the group is silent":   {"ABC", "ABC", "BX", "B", "B", true},
		"a holder has lost its replica":          {"ABC", "ABC", "BC", "BC", "B", true},
		"a holder refuses":                       {"ABC", "ABC", "BC", "B", "BC", false},
		"the only acceptor is not intact":        {"ABC", "ABC", "B", "B", "C", false},
		"no quorum of the stored configuration":  {"ABCDE", "ABC--", "B", "B", "B", false},
		"no quorum of the newest configuration":  {"ABC", "A-CD", "B", "B", "B", false},
		"the acceptor has a new replica ID":      {"ABCDE", "ABCD-B", "BC", "BC", "BC", false},
		"a sole voter has only a foreign holder": {"A", "A", "X", "", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			stop := lastStop{record: &wire.CleanStop{Holders: strings.Split(c.holders, "")}}
			state := &wire.ReplicaState{ReplicaId: 1, Record: &wire.Record{Configuration: newConfiguration(c.stored)}}
			var answers round
			for _, member := range state.Record.Configuration.Members[1:] {
				answers = append(answers, &answer{member: member, report: &wire.Report{
					AcceptsToken: strings.Contains(c.acceptors, member.Node.Name), Intact: strings.Contains(c.intact, member.Node.Name),
				}})
			}
			require.Equal(t, c.isConfirmed, stop.isConfirmed(state, newConfiguration(c.newest), answers))
		})
	}
}

// Replica 1 presents its token. Each member is a role, which is in lower case unless it answers intact.
func TestTokenVerdict(t *testing.T) {
	roles := map[string]wire.Role{"L": wire.Role_ROLE_LEARNER, "I": wire.Role_ROLE_INCOMING, "O": wire.Role_ROLE_OUTGOING, "R": wire.Role_ROLE_RETIRED}
	document, shard := location.DocumentKey("notes"), location.ShardKey(0)
	for name, c := range map[string]struct {
		key, members string
		// storedCount is the number of members that the replica's own configuration has.
		storedCount int
		expected    resumeVerdict
	}{
		"all members are intact":                  {document, "VVV", 3, resumeAllowed},
		"a voter is silent":                       {document, "VVv", 3, resumeNeedsHomeShard},
		"a retired voter is silent":               {document, "VVVr", 4, resumeNeedsHomeShard},
		"an incoming voter is silent":             {document, "VVOi", 4, resumeNeedsHomeShard},
		"a silent voter and a learner that holds": {document, "VVvL", 4, resumeNeedsHomeShard},
		"a silent voter and an unknown learner":   {document, "VVvL", 3, resumeRefused},
		"a silent voter and a silent learner":     {document, "VVvl", 4, resumeRefused},
		"two silent voters of a home shard":       {shard, "VVVvv", 5, resumeAllowed},
		"three silent voters of a home shard":     {shard, "VVvvv", 5, resumeRefused},
	} {
		t.Run(name, func(t *testing.T) {
			const nodeNames = "ABCDEF"
			newest, stop := newConfiguration(nodeNames[:len(c.members)]), lastStop{record: &wire.CleanStop{}}
			var answers round
			for index, member := range newest.Members[1:] {
				role := c.members[index+1 : index+2]
				member.Role, member.Node.FailureDomain = roles[strings.ToUpper(role)], member.Node.Name
				if role == strings.ToUpper(role) {
					stop.record.Holders = append(stop.record.Holders, member.Node.Name)
					answers = append(answers, &answer{member: member, report: &wire.Report{AcceptsToken: true, Intact: true}})
				}
			}
			stored := &wire.Configuration{Members: newest.Members[:c.storedCount], NextReplicaId: uint64(c.storedCount) + 1}
			state := &wire.ReplicaState{ReplicaId: 1, Record: &wire.Record{Configuration: stored}}
			require.Equal(t, c.expected, stop.evaluateToken(c.key, state, newest, answers))
		})
	}
}

func TestTokenNeedsTheHomeShardIfAnIntactMemberIsNoHolder(t *testing.T) {
	configuration, stop := newConfiguration("ABC"), lastStop{record: &wire.CleanStop{Holders: []string{"B"}}}
	answers := round{
		{member: configuration.Members[1], report: &wire.Report{AcceptsToken: true, Intact: true}},
		{member: configuration.Members[2], report: &wire.Report{Intact: true}},
	}
	state := &wire.ReplicaState{ReplicaId: 1, Record: &wire.Record{Configuration: configuration}}
	require.Equal(t, resumeNeedsHomeShard, stop.evaluateToken(location.DocumentKey("notes"), state, configuration, answers))
}

// Node A has stopped in boot 7. Each other node confirms that (c), has seen a later boot (b), is lost (l), has logged a
// configuration (p) or is silent (-).
func TestLastBootVerdict(t *testing.T) {
	document, shard := location.DocumentKey("notes"), location.ShardKey(0)
	reports := map[byte]*wire.Report{
		'c': {AskerPreviousBootId: 7}, 'b': {AskerPreviousBootId: 8}, 'p': {AskerPreviousBootId: 7, Pending: []*wire.Configuration{{}}},
		'l': {AskerPreviousBootId: 7, Status: wire.ReplicaStatus_REPLICA_STATUS_LOST},
	}
	for _, c := range []struct {
		key, answers, holders string
		expected              resumeVerdict
	}{
		{document, "c-", "", resumeNeedsHomeShard}, {document, "ccc-", "BCDE", resumeNeedsHomeShard},
		{document, "b-", "", resumeRefused}, {document, "l-", "", resumeRefused}, {document, "p-", "", resumeRefused},
		{document, "cc--", "", resumeRefused}, {document, "-", "", resumeRefused},
		{shard, "ccc-", "", resumeAllowed}, {shard, "ccc-", "E", resumeAllowed}, {shard, "ccc-", "BCE", resumeAllowed},
		{shard, "ccc-", "BE", resumeRefused}, {shard, "ccb-", "", resumeRefused}, {shard, "c-", "", resumeRefused},
		// A removed voter is lost, and one of only two confirmers may have an old disk.
		{shard, "ccl-", "", resumeRefused}, {shard, "ccl-", "BCE", resumeRefused}, {shard, "ccl-", "BE", resumeRefused}, {shard, "cccl", "BE", resumeRefused},
	} {
		configuration := newConfiguration("ABCDE"[:1+len(c.answers)])
		var answers round
		for index, member := range configuration.Members[1:] {
			answers = append(answers, &answer{member: member, report: reports[c.answers[index]]})
		}
		stop := lastStop{record: &wire.CleanStop{BootId: 7, StartCount: 1, Holders: strings.Split(c.holders, "")}}
		state := &wire.ReplicaState{ReplicaId: 1, Record: &wire.Record{Configuration: configuration}}
		require.Equal(t, c.expected, stop.evaluateLastBoot(c.key, state, answers), "%+v", c)
	}
}
