package floor

import (
	"fmt"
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

func newLineModel(northKms ...float64) *Model {
	var sites []geography.Site
	for _, northKm := range northKms {
		name := fmt.Sprint(northKm)
		sites = append(sites, geography.Site{Name: name, FailureDomain: name, Point: geography.Point{}.Displace(northKm, 0)})
	}
	return NewModel(geography.NewMap(sites))
}

func TestPlacedOwnerIsBetweenDistantEditors(t *testing.T) {
	model := newLineModel(0, 100, 5000, 5100, 15000, 15100)
	require.Less(t, model.FindBestOwner([]int{0, 0, 5}), 2)
	require.Contains(t, []int{2, 3}, model.FindPlacedOwner([]int{0, 0, 5}))
}

func TestRegistrationReachesAQuorumOfTheHomeShard(t *testing.T) {
	// The voter at 1,000 km has the nearest two others, each 18 ms away.
	model := newLineModel(0, 1000, 2000, 6000, 11000)
	require.InDelta(t, (171+18)*time.Millisecond, model.GetRegistrationPath(4, "a"), 10)
}
