package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestFirstLargeTransferIsAdmittedBesideAFullCache(t *testing.T) {
	const capacityBytes, cacheBytes, transferBytes = 87 << 20, 60 << 20, 8 << 20
	gate := NewGate(admission.New(admission.Config{Now: func() time.Duration { return 0 }}))
	gate.SetMemory(capacityBytes, 0)
	gate.Reserve(admission.Read, cacheBytes)
	for round := range 2 {
		if hasFirst, hasSecond := gate.ReserveOutput(transferBytes), gate.ReserveOutput(transferBytes); !hasFirst || hasSecond {
			t.Errorf("round %d: ReserveOutput returned %t and %t, expected true and false", round, hasFirst, hasSecond)
		}
		gate.ReleaseOutput(2 * transferBytes)

		first, second := gate.NewUploadReservation(1<<30), gate.NewUploadReservation(1<<30)
		if firstFailure, secondFailure := first.TryResize(transferBytes), second.TryResize(transferBytes); firstFailure != nil || secondFailure == nil {
			t.Errorf("round %d: TryResize returned %v and %v, expected nil and ErrNoMemory", round, firstFailure, secondFailure)
		}
		first.Release()
		second.Release()
	}
}

func TestUploadsThatFitOnlyOneAtATimeDoNotWaitForEachOther(t *testing.T) {
	gate := NewGate(admission.New(admission.Config{Now: func() time.Duration { return 0 }}))
	gate.SetMemory(1<<30, 0)
	first, second := gate.NewUploadReservation(1<<30), gate.NewUploadReservation(1<<30)
	require.Nil(t, first.TryResize(32<<20))
	require.Nil(t, second.TryResize(32<<20))
	gate.SetMemory(114<<20, 0)
	require.Same(t, ErrNoMemory, second.TryResize(64<<20))
	require.Nil(t, first.TryResize(64<<20))
	first.Release()
	require.Nil(t, second.TryResize(64<<20))
}

func TestOnlyRequestOfItsClassStaysWithinTheOverdraft(t *testing.T) {
	gate := NewGate(admission.New(admission.Config{Now: func() time.Duration { return 0 }}))
	gate.SetMemory(100<<20, 30<<20)
	reservation := gate.NewReservation(admission.Background)
	require.Contains(t, reservation.WaitToResize(t.Context(), 200<<20).GetMessage(), "memory_mb leaves it at most")
	require.Same(t, ErrNoMemory, reservation.TryResize(100<<20))
	require.Nil(t, reservation.TryResize(90<<20))
}

func TestSlowUploadExcludesNoOtherFromASmallBudget(t *testing.T) {
	gate := NewGate(admission.New(admission.Config{Now: func() time.Duration { return 0 }}))
	gate.SetMemory(114<<20, 15<<20)
	require.Nil(t, gate.NewUploadReservation(40<<20).TryResize(8<<20))
	require.Nil(t, gate.NewUploadReservation(20<<20).TryResize(20<<20))
}
