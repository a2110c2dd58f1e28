package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

const (
	agedDocumentBytes = 50_000
	// returnTime covers the closing of a document, its repair or its return.
	returnTime = 70 * time.Second
)

// newClosedScript returns a closed document on A, B and C, and the count of the bytes that its transfers send.
func newClosedScript(t *testing.T) (s *script, transferredBytes *int) {
	s, transferredBytes = newScript(t), new(int)
	s.connectClient(httpClient, "A").submitEdits(1, agedDocumentBytes)
	s.runFor(2 * returnTime)
	s.recordMessages(anySite, func(message *wire.Message) bool {
		if message.Key == s.key {
			*transferredBytes += message.GetChunk().SizeVT()
		}
		return false
	})
	return s, transferredBytes
}

// failSite keeps site down until the document has the members repaired, and then starts it and waits for a return.
func (s *script) failSite(site, repaired string) {
	s.t.Helper()
	s.getNode(site).Crash()
	s.runFor(returnTime)
	require.Equal(s.t, repaired, s.getMemberSites())
	s.getNode(site).Start()
	s.runFor(returnTime)
}

func (s *script) findCopy(site string) *wire.RetainedCopy {
	if value, found := s.getNode(site).Disk.Written().Get(disk.TableRetainedCopy.Key(s.key)); found {
		return disk.Decode[wire.RetainedCopy](value)
	}
	return nil
}

func TestRepeatedOutagesCopyAClosedDocumentOnce(t *testing.T) {
	s, transferredBytes := newClosedScript(t)
	for _, outage := range [][2]string{{"A", "BCD"}, {"B", "ACD"}, {"A", "BCD"}} {
		// A crash may lose an unsynced commit index, which shortens the retained copy.
		node := s.getNode(outage[0])
		node.Do(func() { node.Environment().Disk.AfterSync(func() {}) })
		s.runFor(time.Second)
		s.failSite(outage[0], outage[1])
		require.Equal(t, "ABC", s.getMemberSites())
		require.Equal(t, "A", s.owners[s.key].Self.Site)
		s.restartNodes(s.getNode("D"))
	}
	require.Less(t, *transferredBytes, 2*agedDocumentBytes)
	s.healAndVerify()
}

func TestSpareVoterStaysAndItsCopyServesTheNextRepair(t *testing.T) {
	s, transferredBytes := newClosedScript(t)
	s.getNode("D").Crash()
	s.failSite("C", "ABE")
	require.Equal(t, "ABE", s.getMemberSites())
	s.failSite("E", "ABC")
	s.getNode("D").Start()
	*transferredBytes = 0
	s.failSite("C", "ABE")
	s.failSite("E", "ABC")
	require.Less(t, *transferredBytes, agedDocumentBytes/5)
	s.healAndVerify()
}

func TestDocumentReturnsToASiteThatHasLostItsDisk(t *testing.T) {
	s, _ := newClosedScript(t)
	s.wipeDisk(s.getNode("A"))
	s.runFor(returnTime)
	s.failSite("B", "CDE")
	s.restartNodes(s.getNodes("BCDE")...)
	s.getNode("A").Start()
	s.runFor(returnTime)
	require.Equal(t, "ABC", s.getMemberSites())
	require.Equal(t, "A", s.owners[s.key].Self.Site)
	s.healAndVerify()
}

func TestDocumentDoesNotReturnToASiteThatKeepsFailing(t *testing.T) {
	s, _ := newClosedScript(t)
	for range 4 {
		s.getNode("A").Crash()
		s.runFor(returnTime)
		s.getNode("A").Start()
		s.runFor(20 * time.Second)
		require.Equal(t, "BCD", s.getMemberSites())
	}
	s.healAndVerify()
}

func TestMoveGivesADocumentANewHome(t *testing.T) {
	s, _ := newClosedScript(t)
	s.failSite("A", "BCD")
	s.writeAt("A")
	s.moveTo("A", "XYZ")
	s.restartNodes(s.getNode("D"))
	s.runFor(2 * returnTime)
	require.Equal(t, "XYZ", s.getMemberSites())
	require.Nil(t, s.findCopy("D"))
	s.healAndVerify()
}

func TestRetainedCopyOmitsUncommittedEntries(t *testing.T) {
	for name, staysLoaded := range map[string]bool{"closed": false, "loaded": true} {
		t.Run(name, func(t *testing.T) {
			s, _ := newClosedScript(t)
			s.writeAt("A")
			committedIndex := s.monitor.GetGroup(s.key).LastCommitted().Index
			heal := s.partitionSites("A", anySite)
			abandoned := s.connectClient(httpClient, "A")
			abandoned.submitEdits(1, 0)
			s.runFor(time.Second)
			abandoned.Close()
			if staysLoaded {
				getFabric(s.getNode("A")).Engine().Find(s.key).Pin()
			}
			s.writeAt("B")
			s.runFor(10 * time.Second)
			heal()
			s.runUntil(func() bool { return s.findCopy("A") != nil })
			require.Equal(t, committedIndex, s.findCopy("A").LastIndex)
			s.runFor(2 * returnTime)
			require.Equal(t, "A", s.owners[s.key].Self.Site)
			s.healAndVerify()
		})
	}
}

func TestCopyOfACrashedOwnerIsReusedWithoutItsCachedTail(t *testing.T) {
	s, _ := newClosedScript(t)
	s.writeAt("A")
	s.getNode("A").Crash()
	s.runFor(returnTime)
	s.getNode("A").Start()
	s.runUntil(func() bool { return s.findCopy("A") != nil })
	s.writeAt("B")
	s.moveTo("B", "ABC")
	s.writeAt("A")
	s.healAndVerify()
}

func TestRetainedCopyIsDiscarded(t *testing.T) {
	damageCopy := func(s *script, holder *world.Node) {
		id := s.findCopy("D").StorageId
		holder.Disk.InjectDamage(disk.KeyRange{Start: disk.TableReplicaData.NumericKey(id), End: disk.TableReplicaData.NumericKey(id + 1)})
	}
	for name, trigger := range map[string]func(*script, *world.Node){
		"after a snapshot": func(s *script, _ *world.Node) { s.writeSnapshot(s.getNode("A"), 2) },
		"after a deletion": func(s *script, _ *world.Node) { s.requestDeletion(s.getNode("A")) },
		"after a missed deletion": func(s *script, holder *world.Node) {
			holder.Crash()
			s.requestDeletion(s.getNode("A"))
			s.runFor(returnTime)
			holder.Start()
		},
		"in a drain":     func(_ *script, holder *world.Node) { setDraining(holder, true) },
		"on a full node": func(_ *script, holder *world.Node) { holder.Do(func() { getFabric(holder).SetDiskLow(true) }) },
		"after damage": func(s *script, holder *world.Node) {
			damageCopy(s, holder)
			holder.Disk.Scrub()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newClosedScript(t)
			s.failSite("A", "BCD")
			require.NotNil(t, s.findCopy("D"))
			trigger(s, s.getNode("D"))
			s.runFor(returnTime)
			require.Nil(t, s.findCopy("D"))
			s.healAndVerify()
		})
	}
}

func TestHoursOfChurnLeaveClosedDocumentsAtHome(t *testing.T) {
	t.Parallel()
	sites, err := geography.LoadBuiltIn().Sample(geography.SampleOptions{EdgeSites: 6, Regions: []string{"europe"}, Seed: 1})
	require.NoError(t, err)
	result := RunAgeing(t.Context(), AgeingConfig{Seed: 1, Sites: sites, NodesPerSite: 1, DocumentsPerSite: 3, Duration: 24 * time.Hour})
	t.Log(result)
	require.Nil(t, result.Violation)
	require.Positive(t, result.TransferBytes)
	require.Equal(t, result.DocumentCount, result.FastOpenCount)
}
