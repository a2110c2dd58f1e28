package host_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host"
)

func TestPressureRisesWithEachStepAndFallsHalfAStepLater(t *testing.T) {
	getPressure := func(freeBytes int64, previous host.DiskPressure) host.DiskPressure {
		return host.DiskSpace{FreeBytes: freeBytes, ReserveBytes: 1000, MarginBytes: 1100}.GetPressure(previous)
	}
	for freeBytes, expected := range map[int64]host.DiskPressure{
		2100: host.PressureNone, 2099: 1, 2000: 2, 1001: 11, 1000: host.PressureExhausted, 751: host.PressureExhausted, 750: host.PressureCritical,
	} {
		require.Equal(t, expected, getPressure(freeBytes, host.PressureNone), "%d bytes are free", freeBytes)
	}
	require.Equal(t, host.DiskPressure(1), getPressure(2140, 1))
	require.Equal(t, host.PressureNone, getPressure(2150, host.PressureCritical))
}

func TestLargerDocumentsLeaveAndStopGrowingAtLowerPressures(t *testing.T) {
	for sizeBytes, expected := range map[uint64]host.DiskPressure{
		0: 11, 1 << 10: 11, 1<<10 + 1: 10, 4 << 10: 10, 1 << 20: 6, 64 << 20: 3, 64<<20 + 1: 2, 1 << 40: 2,
	} {
		require.Equal(t, expected, host.GetGrowthLimit(sizeBytes), "%d bytes", sizeBytes)
		require.Equal(t, expected-2, host.GetDepartureLimit(sizeBytes))
	}
}
