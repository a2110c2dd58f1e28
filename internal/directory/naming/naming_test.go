package naming

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
)

func TestSuffixReachesEveryShard(t *testing.T) {
	for index := range location.ShardCount {
		require.Equal(t, index, location.HomeShardIndex(location.DocumentKey(appendSuffix("team/", []int{index}))))
	}
}

func TestOneSiteThatCreatesEveryDocumentLeavesBoundedSkew(t *testing.T) {
	const surveyCount = 1000
	recordCounts := make([]uint64, location.ShardCount)
	for range surveyCount {
		var estimates []*shardEstimate
		for index, recordCount := range recordCounts {
			estimates = append(estimates, &shardEstimate{index, time.Duration(index) * time.Millisecond, recordCount})
		}
		chosen := chooseShards(estimates)
		for number := range maxIDCount {
			recordCounts[chosen[number%len(chosen)]]++
		}
	}
	const meanCount = surveyCount * maxIDCount / location.ShardCount
	require.LessOrEqual(t, slices.Max(recordCounts), uint64(maxSkew*meanCount+skewAllowance+maxIDCount))
	require.Zero(t, slices.Max(recordCounts[location.ShardCount/4:]))
}
