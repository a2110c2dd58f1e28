package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

// timeline drives a demand whose sites are all far apart.
type timeline struct {
	demand
	now time.Duration
}

func newTimeline() *timeline {
	return &timeline{now: time.Hour, demand: demand{areNeighbours: func(a, b string) bool { return a == "neighbour" || b == "neighbour" }}}
}

func (l *timeline) reportPeople(site string, ids ...uint32) {
	l.setEditors(l.getEntry(site), &wire.Interest{EditorCount: uint32(len(ids)), VisiblePeople: ids}, l.now)
}

func (l *timeline) typeEdits(site string, id uint32, count int, pause time.Duration) {
	for range count {
		l.now += pause
		l.recordEdits(site, &wire.Append{PersonId: id}, l.now)
	}
}

func (l *timeline) getWeigher() *weigher {
	return newWeigher(&l.demand, l.now, 1, func(a, b string) bool { return a == b })
}

func (l *timeline) getWeights() []float64 {
	weights, _ := l.getWeigher().weighEntries()
	return weights
}

// moveDocument returns what the next owner knows.
func (l *timeline) moveDocument() *timeline {
	next := newTimeline()
	next.restoreEntries(l.describeEntries(l.now, false), next.now, next.now, false)
	return next
}

func TestGatheredPeopleCountUntilTheirSiteTypesWithoutThem(t *testing.T) {
	l := newTimeline()
	l.reportPeople("a", 1, 2, 3)
	l.reportPeople("b", 4)
	l.typeEdits("a", 1, 4, 20*time.Second)
	require.Equal(t, []float64{3, 1}, l.getWeights(), "four edits in a minute are no handoff")
	l.typeEdits("a", 1, 10, time.Second)
	require.Equal(t, []float64{1, 1}, l.getWeights())
	l.typeEdits("a", 1, 25, time.Second)
	require.Equal(t, []float64{1, 0}, l.getWeights())
}

func TestAlternationIsForgottenAfterHalfAnHour(t *testing.T) {
	l := newTimeline()
	l.reportPeople("a", 1)
	l.reportPeople("b", 2)
	for range 2 {
		l.typeEdits("a", 1, 60, time.Second)
		l.typeEdits("b", 2, 60, time.Second)
	}
	require.Equal(t, []float64{1, 1}, l.getWeights())
	for range 7 {
		l.typeEdits("b", 2, 31, time.Minute)
		l.typeEdits("a", 1, 46, time.Second)
		require.Equal(t, []float64{1, 0}, l.getWeights())
		l.typeEdits("a", 1, 31, time.Minute)
		l.typeEdits("b", 2, 46, time.Second)
		require.Equal(t, []float64{0, 1}, l.getWeights())
	}
}

func TestSessionlessWritersCountBySubject(t *testing.T) {
	l := newTimeline()
	for _, subject := range []string{"ada", "bob", "ada", "", ""} {
		l.recordEdits("a", &wire.Append{Subject: subject}, l.now)
	}
	require.Equal(t, []float64{3}, l.getWeights())
}

func TestPeopleBeyondTheHistoryAreNoNewcomers(t *testing.T) {
	l := newTimeline()
	reportIdleTabs := func() {
		for id := range uint32(2 * maxPersonHistoryCount) {
			l.reportPeople(fmt.Sprint(id), 100+id)
		}
	}
	reportIdleTabs()
	l.now += time.Hour
	l.reportPeople("a", 1)
	l = l.moveDocument()
	reportIdleTabs()
	require.NotContains(t, l.getWeights(), 1.0)
}

func TestCloseAfterAnOutageIsAwaitedUntilSomebodyArrives(t *testing.T) {
	l := newTimeline()
	l.reportPeople("a", 1)
	l.typeEdits("a", 1, 10, time.Second)
	l.outageDeadline = l.now + outagePeriod
	l.reportPeople("visited", 3)
	l.typeEdits("visited", 3, 1, time.Second)
	l.now += 10 * time.Second
	l.reportPeople("visited")
	l.reportPeople("a")
	require.Equal(t, l.now+reconnectPeriod, l.getWeigher().getWaitDeadline(l.getEntry("visited")))
	require.Greater(t, l.getWeigher().getWaitDeadline(l.getEntry("a")), l.now+time.Minute)
	l.reportPeople("b", 2)
	require.Zero(t, l.getWeigher().getWaitDeadline(l.getEntry("a")))
}

// newTravelTimeline has the person 1, who has typed at the site "home".
func newTravelTimeline() *timeline {
	l := newTimeline()
	l.reportPeople("home", 1)
	l.typeEdits("home", 1, 10, time.Second)
	return l
}

func TestOpenSupersedesThePersonsOtherSessionUntilThatTypes(t *testing.T) {
	l := newTravelTimeline()
	l.reportPeople("abroad", 1)
	require.Equal(t, []float64{0, 1}, l.getWeights())
	l.typeEdits("home", 1, 1, time.Second)
	require.Equal(t, []float64{1, 0}, l.getWeights(), "the second device has only looked")
	l.typeEdits("abroad", 1, 1, time.Second)
	require.Equal(t, []float64{0.5, 0.5}, l.getWeights())
}

func TestNewcomerDoesNotReviveASupersededSession(t *testing.T) {
	l := newTravelTimeline()
	l.reportPeople("abroad", 1)
	l.typeEdits("abroad", 1, 10, time.Second)
	l.reportPeople("home", 1, 2)
	require.Equal(t, []float64{1, 1}, l.getWeights())
}

func TestOutageDelaysOnlyASessionThatMayBeStale(t *testing.T) {
	for site, expected := range map[string][]float64{"abroad": {0, 1}, "neighbour": {0.5, 0.5}} {
		l := newTravelTimeline()
		l.outageDeadline = l.now + outagePeriod
		l.reportPeople(site, 1)
		l.typeEdits(site, 1, 5, time.Millisecond)
		require.Equal(t, expected, l.getWeights(), site)
		l.typeEdits(site, 1, 1, inFlightPeriod)
		require.Equal(t, []float64{0, 1}, l.getWeights(), site)
	}
}

func TestPersonWhoReturnsFromANeighbourHasWeightBeforeTyping(t *testing.T) {
	l := newTravelTimeline()
	l.outageDeadline = l.now + outagePeriod
	l.reportPeople("home")
	l.reportPeople("neighbour", 1)
	l.typeEdits("neighbour", 1, 5, time.Second)
	l.reportPeople("neighbour")
	l.reportPeople("home", 1)
	require.Equal(t, []float64{1, 0}, l.getWeights())
}

func TestEditSupersedesASessionThatReturnsAfterALinkFailure(t *testing.T) {
	l := newTravelTimeline()
	l.reportPeople("abroad", 1)
	l.typeEdits("abroad", 1, 1, time.Second)
	l.outageDeadline = l.now + outagePeriod
	l.reportPeople("home")
	l.reportPeople("home", 1)
	l.typeEdits("abroad", 1, 1, time.Second)
	require.Equal(t, []float64{0, 1}, l.getWeights())
}

func BenchmarkWeighEntries(b *testing.B) {
	for _, size := range [][2]uint32{{2, 2}, {50, 4}, {maxEntryCount, wire.MaxReportedPeople}} {
		b.Run(fmt.Sprintf("%d sites of %d people", size[0], size[1]), func(b *testing.B) {
			l := newTimeline()
			for site := range size[0] {
				var ids []uint32
				for number := range size[1] {
					ids = append(ids, 1+site*size[1]+number)
				}
				l.reportPeople(fmt.Sprint(site), ids...)
				l.typeEdits(fmt.Sprint(site), ids[0], 2, time.Second)
			}
			for b.Loop() {
				l.getWeights()
			}
		})
	}
}
