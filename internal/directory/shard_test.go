package directory

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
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

// journal/bugs/earlier-restore-names-no-group.md
func TestSecondRestoreReplacesTheGroupThatALegacyRestoreReplaced(t *testing.T) {
	first := newCreatedRecord(1)
	restored := newRestoredRecord(3, newLegacyRestoredRecord(2, first), 2)
	require.True(t, isMissedRegistration(restored, first))
	require.False(t, isMissedRegistration(restored, newRestoredRecord(4, nil, generationsPerRevival)))
}

func TestRestoreAfterARevivalReplacesTheGroupThatALegacyRestoreReplaced(t *testing.T) {
	first := newCreatedRecord(1)
	var symptom error
	if !isMissedRegistration(newRestoredRecord(3, newLegacyRestoredRecord(2, first), generationsPerRevival), first) {
		symptom = errors.New("the home shard keeps the registration of lost group 1 in place of restored group 3")
	}
	knownbug.ExpectFailure(t, symptom)
}

func TestLegacyRestoreDoesNotReplaceAnotherDocument(t *testing.T) {
	var symptom error
	if isMissedRegistration(newLegacyRestoredRecord(2, newCreatedRecord(1)), newCreatedRecord(3)) {
		symptom = errors.New("the restore of group 1 replaces the registration of group 3")
	}
	knownbug.ExpectFailure(t, symptom)
}
