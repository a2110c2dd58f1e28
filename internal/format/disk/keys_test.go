package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyValuesOfEvenStorageIDsAreIndexedByWholeKeys(t *testing.T) {
	getLength := func(storageID uint64, section byte) int {
		return GetPrefixLength(append(TableReplicaData.NumericKey(storageID), section, 'x', 'y'))
	}
	require.Equal(t, 10, getLength(1<<56, ValueSection))
	require.Equal(t, []int{10, 10, 10, 12}, []int{getLength(7, LogSection), getLength(7, ValueSection), getLength(8, LogSection), getLength(8, ValueSection)})
}
