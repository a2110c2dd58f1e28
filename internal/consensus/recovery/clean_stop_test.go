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
		expected    tokenVerdict
	}{
		"all members are intact":                  {document, "VVV", 3, tokenSufficient},
		"a voter is silent":                       {document, "VVv", 3, tokenNeedsHomeRead},
		"a retired voter is silent":               {document, "VVVr", 4, tokenNeedsHomeRead},
		"an incoming voter is silent":             {document, "VVOi", 4, tokenNeedsHomeRead},
		"a silent voter and a learner that holds": {document, "VVvL", 4, tokenNeedsHomeRead},
		"a silent voter and an unknown learner":   {document, "VVvL", 3, tokenInsufficient},
		"a silent voter and a silent learner":     {document, "VVvl", 4, tokenInsufficient},
		"two silent voters of a home shard":       {shard, "VVVvv", 5, tokenSufficient},
		"three silent voters of a home shard":     {shard, "VVvvv", 5, tokenInsufficient},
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
