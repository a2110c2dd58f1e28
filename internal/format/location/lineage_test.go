package location

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

const ownReplicaID = 1

var testLineages = []Lineage{nil, {1}, {2}, {1, 2}}

func TestLineagesArePartiallyOrdered(t *testing.T) {
	for _, a := range testLineages {
		for _, b := range testLineages {
			union := a.Union(b)
			require.True(t, union.Includes(a) && union.Includes(b) && slices.IsSorted(union))
			require.Equal(t, a.Includes(b), slices.Equal(union, a))
			require.Equal(t, a.Includes(b) && !b.Includes(a), a.IsAfter(b))
		}
	}
}

// listConfigurations returns every combination of the fields that the rules read.
func listConfigurations() (configurations []*wire.Configuration) {
	for _, lineage := range testLineages {
		for bits := range uint64(32) {
			configuration := &wire.Configuration{
				GroupId: 1 + bits&1, Generation: bits >> 1 & 1, Deleted: bits&4 != 0, Lineage: lineage, NextReplicaId: 3,
				Members: []*wire.Member{{ReplicaId: ownReplicaID + bits>>3&1}},
			}
			if bits&16 != 0 {
				configuration.ReplacedGroupIds = []uint64{3 - configuration.GroupId}
			}
			configurations = append(configurations, configuration)
		}
	}
	return configurations
}

func TestJudgeReplicaOverItsWholeInput(t *testing.T) {
	verdictCounts := map[Verdict]int{}
	for _, own := range listConfigurations() {
		for _, other := range append(listConfigurations(), nil) {
			for _, source := range []Source{SourcePeer, SourceClaim, SourceDecision} {
				for _, evidence := range []Evidence{{other, source, false, false}, {other, source, true, false}, {other, source, true, true}} {
					verdict := JudgeReplica(own, ownReplicaID, evidence)
					verdictCounts[verdict]++
					if problem := checkVerdict(own, evidence, verdict); problem != "" {
						t.Fatalf("%s: verdict %d for %v with %+v", problem, verdict, own, evidence)
					}
				}
			}
		}
	}
	require.Len(t, verdictCounts, 3)
}

// checkVerdict returns the property that verdict breaks, or "".
func checkVerdict(own *wire.Configuration, evidence Evidence, verdict Verdict) string {
	other, isErased := evidence.Configuration, verdict == VerdictErase
	isRegistered, isOtherGroup := evidence.Source != SourcePeer && other != nil, own.GroupId != other.GetGroupId()
	isOtherHistory := evidence.IsRevived && !IsSameHistory(own, other)
	switch {
	case isErased && other == nil:
		return "a free ID erases"
	case isErased && !isOtherGroup && !other.Deleted && !IsRemoved(other, ownReplicaID):
		return "a member is erased"
	case isErased && !evidence.IsRevived && other.Generation < own.Generation:
		return "an earlier generation erases"
	case isErased && isOtherHistory && !isRegistered:
		return "a peer's record of another history erases"
	case isErased && evidence.IsRevived && !own.Deleted && !GetLineage(other).Includes(GetLineage(own)):
		return "a record erases a history of whose revivals it did not know"
	case isErased && isOtherHistory && !other.Deleted && (evidence.IsVoid || isOtherGroup && len(other.ReplacedGroupIds) == 0):
		return "a live record erases a void disk's replica, or a group that it has not replaced"
	case verdict == VerdictKeep && isRegistered && isOtherGroup:
		return "a replica stays beside another registered group"
	case verdict == VerdictKeep && isRegistered && evidence.IsVoid && own.Generation > other.Generation:
		return "a void disk keeps a generation that is not registered"
	case !isErased && isRegistered && evidence.IsRevived && other.Deleted && GetLineage(other).IsAfter(GetLineage(own)):
		return "a later deletion does not erase"
	case verdict != VerdictKeep && proto.Equal(own, other) && !own.Deleted && !IsRemoved(own, ownReplicaID):
		return "a replica's own configuration ends it"
	default:
		return ""
	}
}

func TestAdmitsClaimOverItsWholeInput(t *testing.T) {
	for _, claimed := range listConfigurations() {
		claim := &wire.Record{Configuration: claimed}
		require.True(t, AdmitsClaim(claim, nil, false))
		for _, known := range listConfigurations() {
			registered := &wire.Record{Configuration: known}
			for _, isRegained := range []bool{false, true} {
				if !AdmitsClaim(claim, registered, isRegained) {
					require.False(t, GetLineage(claimed).IsAfter(GetLineage(known)) && !IsSameHistory(claimed, known), "%v, %v", claim, registered)
					continue
				}
				require.False(t, AdmitsClaim(registered, claim, isRegained), "%v and %v replace each other", claim, registered)
				require.True(t, GetLineage(claimed).Includes(GetLineage(known)) ||
					!GetLineage(known).IsAfter(GetLineage(claimed)) && hasReplacedHistory(claimed, known), "%v, %v", claim, registered)
			}
		}
	}
}

func newCreatedRecord(groupID uint64) *wire.Record { return NewRecord(groupID, []*wire.Member{{}}) }

// newLegacyRestoredRecord returns the record of a restore by release 0.2.0, which did not name the lost group.
func newLegacyRestoredRecord(groupID uint64, lost *wire.Record) *wire.Record {
	record := NewReplacement(groupID, []*wire.Member{{}}, lost, lost.Configuration.Generation+1)
	record.Configuration.CreatedByRestore, record.Configuration.ReplacedGroupIds = true, nil
	return record
}

func TestRestoreAfterARevivalReplacesTheGroupThatALegacyRestoreReplaced(t *testing.T) {
	first := newCreatedRecord(1)
	restored := NewReplacement(3, []*wire.Member{{}}, newLegacyRestoredRecord(2, first), 1000)
	restored.Configuration.Lineage = Lineage{7}
	require.True(t, AdmitsClaim(restored, first, false))
}

func TestLegacyRestoreDoesNotReplaceAnotherDocument(t *testing.T) {
	for _, isRegained := range []bool{false, true} {
		require.False(t, AdmitsClaim(newLegacyRestoredRecord(2, newCreatedRecord(1)), newCreatedRecord(3), isRegained))
	}
}

func TestRestoreReplacesATombstoneFromARevivalOfWhichItDidNotKnow(t *testing.T) {
	lost := newCreatedRecord(1)
	tombstone, restored := NewTombstone(lost, 0), NewReplacement(2, []*wire.Member{{}}, lost, 1000)
	tombstone.Configuration.Lineage, restored.Configuration.Lineage = Lineage{7}, Lineage{8}
	require.True(t, AdmitsClaim(restored, tombstone, false))
}

func TestHistoryIDSeparatesForksAndIdentifiesTheGroup(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		groupID := random.Uint64()
		original := GetHistoryID(&wire.Configuration{GroupId: groupID})
		require.Equal(t, groupID>>12+1, original, "clients hold the IDs that earlier releases have issued")
		first := GetHistoryID(&wire.Configuration{GroupId: groupID, Generation: 1000, Lineage: Lineage{random.Uint64()}})
		second := GetHistoryID(&wire.Configuration{GroupId: groupID, Generation: 1000, Lineage: Lineage{random.Uint64()}})
		require.NotEqual(t, first, second)
		require.Less(t, first, uint64(1<<53))
		require.True(t, HaveSameGroup(original, 0, first, 1000))
		require.False(t, HaveSameGroup(GetHistoryID(&wire.Configuration{GroupId: random.Uint64()}), 0, first, 1000))
	}
}

// journal/decisions/void-disks.md. Without lineages, nothing says whether the replica was created before or after the deletion.
func TestTombstoneWithoutALineageErasesNoLaterDocument(t *testing.T) {
	later := &wire.Configuration{GroupId: 2, NextReplicaId: 2, Members: []*wire.Member{{ReplicaId: ownReplicaID}}}
	evidence := Evidence{Configuration: &wire.Configuration{GroupId: 1, Deleted: true}, Source: SourceDecision, IsRevived: true, IsVoid: true}
	var symptom error
	if JudgeReplica(later, ownReplicaID, evidence) == VerdictErase {
		symptom = errors.New("the tombstone of another group erases the replica instead of setting it aside")
	}
	knownbug.ExpectFailure(t, symptom)
}
