package capacity

import (
	"testing"
	"time"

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
