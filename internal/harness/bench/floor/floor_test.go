package floor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
)

func TestFloorUsesAnotherDomainAndTheMajoritySite(t *testing.T) {
	var sites []geography.Site
	for index, northKm := range []float64{0, 100, 1000, 5000, 6000} {
		sites = append(sites, geography.Site{FailureDomain: string("aabcd"[index]), Point: geography.Point{}.Displace(northKm, 0)})
	}
	model := NewModel(geography.NewMap(sites))
	require.InDelta(t, 18*time.Millisecond, model.GetPath(0, 0), 10)
	require.InDelta(t, (86+18)*time.Millisecond, model.GetPath(0, 3), 10)
	require.Equal(t, 3, model.FindBestOwner([]int{0, 3, 3}))
	require.Equal(t, 1, model.FindBestOwner([]int{1}))
}
