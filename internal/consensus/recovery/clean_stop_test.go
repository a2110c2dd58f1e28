package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
