package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func newRound(reports ...*wire.Report) (created round) {
	for index, report := range reports {
		created = append(created, &answer{member: &wire.Member{ReplicaId: uint64(index) + 1}, report: report})
	}
	return created
}

// The old disk of a revived group's sole voter has nobody to ask, so it must read the home shard.
func TestRoundWithoutAnswersIsNotIntact(t *testing.T) {
	require.False(t, newRound().isIntact())
	require.True(t, newRound(&wire.Report{Intact: true}).isIntact())
}

func TestLossBetweenRoundsIsDetected(t *testing.T) {
	present, lost := &wire.Report{}, &wire.Report{Status: wire.ReplicaStatus_REPLICA_STATUS_LOST}
	require.True(t, newRound(present, lost).hasLossSince(newRound(present, present)))
	require.False(t, newRound(present, lost).hasLossSince(newRound(present, lost)))
	quarantined := &wire.Report{Status: lost.Status, Quarantined: true}
	require.True(t, newRound(quarantined).hasLossSince(newRound(lost)), "a learner may have had state between the rounds")
	require.False(t, newRound(quarantined).hasLossSince(newRound(quarantined)))
	require.False(t, newRound(present, nil).hasLossSince(newRound(present, present)))
}
