package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/host/admission"
)

type manualScheduler struct{ deferred []func() }

func (s *manualScheduler) Defer(_ admission.Class, _ time.Duration, work func()) {
	s.deferred = append(s.deferred, work)
}

func (s *manualScheduler) runAll() {
	for ; len(s.deferred) > 0; s.deferred = s.deferred[1:] {
		s.deferred[0]()
	}
}

func TestJobsStartInOrderAndWaitForAFreeSlotOfTheirKind(t *testing.T) {
	scheduler := &manualScheduler{}
	q := queue{scheduler: scheduler}
	var releases []func()
	for index := range maxRelocationCount + 2 {
		q.pushJob(jobRelocation, fmt.Sprint(index), func() {
			require.Len(t, releases, index)
			releases = append(releases, q.takeSlot(jobRelocation))
		})
	}
	isRepairStarted := false
	q.pushJob(jobRepair, "key", func() { isRepairStarted = true })
	scheduler.runAll()
	require.True(t, isRepairStarted)
	require.Equal(t, 2, q.countWaiting(jobRelocation))

	releases[0]()
	releases[0]()
	scheduler.runAll()
	require.Equal(t, 1, q.countWaiting(jobRelocation))
	require.Equal(t, maxRelocationCount, q.countActive(jobRelocation))
}

func TestIdleRepairsStartInTheOrderOfTheirHomeShards(t *testing.T) {
	const jobCount = 3000
	scheduler := &manualScheduler{}
	q := queue{scheduler: scheduler}
	var shardIndexes []int
	for index := range jobCount {
		key := location.DocumentKey(fmt.Sprint(index))
		q.pushJob(jobIdleRepair, key, func() { shardIndexes = append(shardIndexes, location.HomeShardIndex(key)) })
	}
	scheduler.runAll()
	require.Len(t, shardIndexes, jobCount)
	require.True(t, slices.IsSorted(shardIndexes))
}
