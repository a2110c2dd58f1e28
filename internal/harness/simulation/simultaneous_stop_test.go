package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVotersThatStopTogetherDoNotReturnTheOwnershipToEachOther(t *testing.T) {
	for _, test := range []struct {
		voters, stopping, expectedOwner string
	}{{"ABC", "AB", "C"}, {"ABC", "AC", "B"}, {"ABC", "ABC", ""}} {
		t.Run(test.stopping, func(t *testing.T) {
			s := newScript(t)
			s.writeAt("A")
			firstTerm := s.getState("A").Term
			for _, node := range s.getNodes(test.stopping) {
				node.Do(getFabric(node).HandOver)
			}
			s.runFor(time.Second)
			for _, site := range test.voters {
				require.LessOrEqual(t, s.getState(string(site)).Term-firstTerm, uint64(2))
				require.Equal(t, string(site) == test.expectedOwner, s.isOwner(string(site)))
			}
			s.restartNodes(s.getNodes(test.stopping)...)
			s.healAndVerify()
		})
	}
}
