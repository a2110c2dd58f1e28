package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

func newCreatedRecord(groupID uint64) *wire.Record {
	return location.NewRecord(groupID, []*wire.Member{{}})
}

func newRestoredRecord(groupID uint64, lost *wire.Record, generation uint64) *wire.Record {
	record := location.NewReplacement(groupID, []*wire.Member{{}}, lost, generation)
	record.Configuration.CreatedByRestore = true
	return record
}

// newLegacyRestoredRecord returns the record of a restore by release 6312968.
func newLegacyRestoredRecord(groupID uint64, lost *wire.Record) *wire.Record {
	record := newRestoredRecord(groupID, lost, lost.Configuration.Generation+1)
	record.Configuration.ReplacedGroupIds = nil
	return record
}

// journal/bug-earlier-restore-names-no-group.md
func TestSecondRestoreReplacesTheGroupThatALegacyRestoreReplaced(t *testing.T) {
	first := newCreatedRecord(1)
	restored := newRestoredRecord(3, newLegacyRestoredRecord(2, first), 2)
	require.True(t, mayBeRestoreOf(restored, first))
	require.False(t, mayBeRestoreOf(restored, newRestoredRecord(4, nil, generationsPerRevival)))
}

func TestLegacyRestoreReplacesOnlyTheGroupThatWasFoundLost(t *testing.T) {
	lost, other := newCreatedRecord(1), newCreatedRecord(3)
	update := &wire.KeyedRecord{Record: newLegacyRestoredRecord(2, lost), LostGroupId: 1}
	require.True(t, replacesLostGroup(update, lost))
	require.False(t, replacesLostGroup(update, other))
	require.False(t, isMissedRegistration(update.Record, other))
}

func TestRestoreIntoAFreeIDReplacesNoLostGroup(t *testing.T) {
	require.False(t, mayBeRestoreOf(newRestoredRecord(2, nil, generationsPerRevival), newCreatedRecord(1)))
}
