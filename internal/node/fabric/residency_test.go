package fabric_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/operations/backup"
	backupfile "github.com/bivane/fabric/internal/operations/backup/archive"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	insideLabel  = "inside"
	residentText = "resident text;"
)

var (
	insideResidency = &wire.Residency{Label: insideLabel, IsRequired: true}
	secondArea      = []int{4, 5, 6, 7}
)

func (c *cluster) listLabels(_ string, site geography.Site) []string {
	if slices.ContainsFunc(c.labelledSiteIndexes, func(index int) bool { return getSiteName(index) == site.Name }) {
		return []string{insideLabel}
	}
	return nil
}

func newLabelledCluster(t *testing.T, settings cluster) *cluster {
	t.Parallel()
	settings.t = t
	return startSites(&settings, 2*sitesPerArea, farRTT)
}

func (c *cluster) submitWithResidency(siteIndex int, residency *wire.Residency, edits *wire.Append) *wire.Error {
	return c.submitRequest(siteIndex, &wire.Request{Residency: residency, Operation: &wire.Request_Append{Append: edits}}).Error
}

// createResident has an editor outside the label create the document.
func (c *cluster) createResident() {
	c.t.Helper()
	require.Nil(c.t, c.submitWithResidency(0, insideResidency, newAppend(1, residentText)))
}

// requireResident searches every disk for the content, which at least minCount must have.
func (c *cluster) requireResident(minCount int) {
	c.t.Helper()
	var count int
	for _, node := range c.Nodes() {
		isFound := false
		node.Disk.Written().Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
			isFound = bytes.Contains(value, []byte(residentText))
			return !isFound
		})
		if isFound {
			count++
			require.Equal(c.t, []string{insideLabel}, node.Labels, "node %s", node)
		}
	}
	require.GreaterOrEqual(c.t, count, minCount)
}

func (c *cluster) listVoterSites() (sites []string) {
	for _, member := range c.locateRecord(0).Configuration.Members {
		sites = append(sites, member.Node.Site)
	}
	return sites
}

func TestResidentDocumentFollowsItsEditorsWithinItsLabel(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{1, 4, 5, 6}, followsEditors: true})
	require.Nil(t, c.submitWithResidency(5, insideResidency, newAppend(1, residentText)))
	// Site 0 lacks the label. Site 1 is near it, and site 7 is near the others.
	for _, step := range []struct {
		editorIndex   int
		expectedSites []string
	}{{6, []string{"site6"}}, {0, []string{"site1", "site4", "site5", "site6"}}, {4, []string{"site4"}}, {7, []string{"site4", "site5", "site6"}}} {
		editor := c.openSession(step.editorIndex, service.OpenOptions{Editor: true})
		for clientSeq := range uint64(30) {
			edits := &wire.Append{ClientId: editor.node.Self.Name, FirstClientSeq: clientSeq + 1, Edits: [][]byte{{'a'}}}
			editor.node.Do(func() { editor.Append(edits, func(response *wire.Response) { require.Nil(t, response.Error) }) })
			c.RunFor(time.Second)
		}
		require.Contains(t, step.expectedSites, location.Owner(c.locateRecord(0)).Site, "with an editor at site %d", step.editorIndex)
		c.requireResident(3)
		editor.node.Do(editor.Close)
	}
}

func TestResidentDocumentApproachesADistantEditor(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{1, 2, 4, 5, 6}, followsEditors: true})
	require.Nil(t, c.submitWithResidency(5, insideResidency, newAppend(1, residentText)))
	c.RunFor(time.Minute)
	c.openSession(0, service.OpenOptions{Editor: true})
	c.RunFor(5 * time.Second)
	require.Contains(t, []string{"site1", "site2"}, location.Owner(c.locateRecord(0)).Site)
	c.requireResident(3)
}

func TestResidencyRefusals(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	const conflict = wire.ErrorCode_ERROR_CODE_RESIDENCY_CONFLICT
	other := &wire.Residency{Label: "other"}
	require.Equal(t, wire.ErrorCode_ERROR_CODE_RESIDENCY_UNSATISFIABLE, c.submitWithResidency(0, other, newAppend(1, "a")).GetCode())
	require.Equal(t, wire.ErrorCode_ERROR_CODE_NOT_FOUND, c.submitRead(0, 0).Error.GetCode())
	c.createResident()
	require.Equal(t, conflict, c.submitWithResidency(1, other, newAppend(2, "a")).GetCode())
	require.Nil(t, c.submitWithResidency(1, nil, newAppend(2, "b")))
	failure := c.submitRequest(0, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: "site0"}}}).Error
	require.Equal(t, wire.ErrorCode_ERROR_CODE_MOVE_REFUSED, failure.GetCode())
	require.Contains(t, failure.Message, insideLabel)
	c.requireResident(3)

	submitToPlain := func(residency *wire.Residency) *wire.Error {
		return c.Submit(c.Nodes()[0], "plain", &wire.Request{Residency: residency, Operation: &wire.Request_Create{Create: &wire.Create{}}}).Error
	}
	require.Nil(t, submitToPlain(nil))
	require.Equal(t, conflict, submitToPlain(insideResidency).GetCode())
	require.Nil(t, submitToPlain(&wire.Residency{Label: insideLabel}), "a claim must not lock its holder out of earlier documents")
}

func TestResidencyNeedsTheFinalizedVersion(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea, startsUnfinalized: true})
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, c.submitWithResidency(4, insideResidency, newAppend(1, "a")).GetCode())
	restore := newRestoreRequest(1, "a")
	restore.Residency = insideResidency
	result := c.executeCall(&wire.MaintenanceCall{Key: location.DocumentKey(documentID), Operation: &wire.MaintenanceCall_Request{Request: restore}})
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, result.Response.Error.GetCode())
}

func TestRepairWaitsForASiteWithTheLabel(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	c.createResident()
	for index := range 20 {
		request := &wire.Request{Residency: insideResidency, Operation: &wire.Request_Append{Append: newAppend(1, residentText)}}
		require.Nil(t, c.Submit(c.getSiteNodes(4 + index%4)[0], fmt.Sprint(index), request).Error)
	}
	c.RunFor(time.Minute)
	sites := c.listVoterSites()
	spareIndex := secondArea[slices.IndexFunc(secondArea, func(index int) bool { return !slices.Contains(sites, getSiteName(index)) })]
	failed, survivor := c.getSiteNodes(c.GetSiteIndex(c.listHolders()[0])), c.listHolders()[1]
	require.Empty(t, getFabric(survivor).ListShortLabels())
	for _, node := range slices.Concat(failed, c.getSiteNodes(spareIndex)) {
		node.Crash()
	}
	c.RunFor(2 * time.Minute)
	require.ElementsMatch(t, sites, c.listVoterSites())
	require.Equal(t, []string{insideLabel}, getFabric(survivor).ListShortLabels())
	c.requireResident(3)

	c.restartNodes(c.getSiteNodes(spareIndex))
	c.RunFor(3 * time.Minute)
	require.Contains(t, c.listVoterSites(), getSiteName(spareIndex))
	require.Empty(t, getFabric(survivor).ListShortLabels())
	c.restartNodes(failed)
	c.RunFor(3 * time.Minute)
	c.requireResident(3)
}

// The simulator's random runs leave this out, because their checks require full replication.
func TestRaisedReplicaCountKeepsADocumentWithinTooFewLabelledDomains(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	c.createResident()
	c.replicaCount = 5
	c.restartNodes(c.Nodes())
	c.RunFor(time.Minute)
	c.appendEdits(0, 2, residentText)
	require.Nil(t, c.submitWithResidency(1, insideResidency, newAppend(3, residentText)))
	c.requireResident(3)
}

func TestDrainKeepsTheResidency(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{0, 4, 5, 6}})
	require.Nil(t, c.submitWithResidency(4, insideResidency, newAppend(1, residentText)))
	for _, node := range c.getSiteNodes(4) {
		setLocalDraining(node, true)
	}
	c.RunFor(time.Minute)
	require.ElementsMatch(t, []string{"site0", "site5", "site6"}, c.listVoterSites())
	c.requireResident(3)
}

// relabelNodes restarts nodes with labels.
func (c *cluster) relabelNodes(nodes []*world.Node, labels ...string) {
	for _, node := range nodes {
		node.Labels = labels
	}
	c.restartNodes(nodes)
	c.RunFor(10 * time.Second)
}

func TestDocumentFollowsALabelFromOneSiteToAnother(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{4, 5, 6}})
	require.Nil(t, c.submitWithResidency(4, insideResidency, newAppend(1, residentText)))
	c.relabelNodes(c.getSiteNodes(0), insideLabel)
	former := c.getSiteNodes(4)
	for _, node := range former {
		setLocalDraining(node, true)
	}
	c.RunFor(time.Minute)
	c.relabelNodes(former)
	for _, node := range former {
		require.Empty(t, getFabric(node).Engine().Catalog().GetMissingLabel())
		setLocalDraining(node, false)
	}

	// An editor at the former site would otherwise bring the document back.
	c.openSession(4, service.OpenOptions{Editor: true})
	for clientSeq := uint64(2); clientSeq < 30; clientSeq++ {
		c.appendEdits(4, clientSeq, residentText)
		c.RunFor(2 * time.Second)
	}
	require.ElementsMatch(t, []string{"site0", "site5", "site6"}, c.listVoterSites())
	request := &wire.Request{Residency: insideResidency, Operation: &wire.Request_Append{Append: newAppend(1, residentText)}}
	require.Nil(t, c.Submit(former[0], "created later", request).Error)
	c.requireResident(3)
}

// The owner's descriptors still list the label, because the nodes drop what they would announce.
func TestNodeThatHasLostItsLabelRefusesAReservation(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: []int{0, 4, 5, 6}})
	require.Nil(t, c.submitWithResidency(4, insideResidency, newAppend(1, residentText)))
	for _, node := range c.getSiteNodes(0) {
		node.Labels, node.Environment().Labels = nil, nil
	}
	failure := c.submitRequest(4, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: "site0"}}}).Error
	require.Contains(t, failure.GetMessage(), "lacks the label")
	c.requireResident(3)
}

func TestRevivalAndRestoreKeepTheResidency(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	c.createResident()
	c.RunFor(time.Second)
	var file bytes.Buffer
	require.NoError(t, c.newCommandTarget().WriteBackup(t.Context(), backupfile.NewWriter(&file), backup.Partition{Count: 1}))
	lost := c.listHolders()[:2]
	for _, node := range lost {
		node.Crash()
	}
	c.reviveDocument(lost)
	c.RunFor(time.Minute)
	require.Equal(t, insideLabel, c.locateRecord(0).Configuration.Residency)
	c.requireResident(5)

	restored := startSites(&cluster{t: t, labelledSiteIndexes: []int{1, 2, 3}}, 2*sitesPerArea, farRTT)
	require.NoError(t, restored.newCommandTarget().RestoreBackup(t.Context(), bytes.NewReader(file.Bytes()), backup.RestoreOptions{}))
	require.Equal(t, []string{residentText}, restored.readEdits(7, 0))
	restored.requireResident(3)

	target := startCluster(t).newCommandTarget()
	require.NoError(t, target.RestoreBackup(t.Context(), bytes.NewReader(file.Bytes()), backup.RestoreOptions{}))
	require.Contains(t, strings.Join(target.ListFailures(), ""), "residency_unsatisfiable")
}

func TestCacheOutsideTheResidencyKeepsNothing(t *testing.T) {
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea})
	large := strings.Repeat(residentText, 100_000)
	require.Nil(t, c.submitWithResidency(0, insideResidency, newAppend(1, large, large)))
	countCachedBytes := func(siteIndex int) (sizeBytes int) {
		require.Equal(t, []string{large, large}, c.readEdits(siteIndex, 0))
		c.RunFor(3 * time.Second)
		for _, node := range c.getSiteNodes(siteIndex) {
			sizeBytes += getFabric(node).Statistics().Cache.SizeBytes
		}
		return sizeBytes
	}
	require.Zero(t, countCachedBytes(1))
	require.Positive(t, countCachedBytes(7))
}

func listDocumentKeys(store *world.ObjectStore) []string {
	return slices.DeleteFunc(store.ListKeys(), func(key string) bool { return !strings.Contains(key, "/"+documentID+"!") })
}

func TestResidentDocumentUsesOnlyTheArchiveOfItsLabel(t *testing.T) {
	config := archive.Config{Interval: archiveInterval, HistoryRetention: longRetention, DeletedRetention: longRetention}
	c := newLabelledCluster(t, cluster{labelledSiteIndexes: secondArea, archiveConfig: config})
	c.createResident()
	c.appendEdits(0, 2, "b")
	c.writeSnapshot(1, residentText)
	c.RunFor(time.Minute)
	c.requireClosedForGood()
	require.Empty(t, listDocumentKeys(c.Objects))
	require.Contains(t, c.submitHistoryRead(&wire.HistoryRead{ListsVersions: true}).Error.GetMessage(), "residency_archive_urls")
	c.RunFor(time.Minute)

	// The closed document is added once its label has an archive.
	inside := c.NewObjectStore(2)
	c.archiveConfig.ResidencyStores = map[string]host.ObjectStore{insideLabel: inside}
	c.restartNodes(c.getSiteNodes(7))
	c.RunFor(time.Minute)
	require.NotEmpty(t, listDocumentKeys(inside))
	c.appendEdits(0, 3, "c")
	c.writeSnapshot(3, "erased")
	require.Equal(t, []string{residentText, "b"}, c.readAtSeq(2))
	beforeDeletionMs := c.getWallTimeMs()
	c.RunFor(time.Second)
	require.Nil(t, c.submitRequest(0, newDeleteRequest()).Error)
	c.RunFor(time.Minute)
	listing, err := history.ListDocument(inside, getFabric(c.Nodes()[0]).Membership().ClusterID(), documentID)
	require.NoError(t, err)
	require.True(t, listing.IsDeleted(history.Latest))
	require.Empty(t, listDocumentKeys(c.Objects))

	require.Empty(t, c.restoreArchive(inside, beforeDeletionMs, "undone-"))
	require.Equal(t, insideLabel, c.Submit(c.Nodes()[0], "undone-"+documentID, wire.NewLocateRequest()).Location.Record.Configuration.Residency)
}
