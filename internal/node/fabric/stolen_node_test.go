package fabric_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/operations/backup"
)

// callNode returns the reply to message, or nil.
func (c *cluster) callNode(from *world.Node, to *wire.Node, message *wire.Message) (reply *wire.Message) {
	from.Do(func() {
		getFabric(from).Links().GetPeer(to).Call(message, time.Second, func(received *wire.Message, _ error) { reply = received })
	})
	c.RunFor(time.Second)
	return reply
}

// findStranger returns a node without a replica in any of records.
func (c *cluster) findStranger(records ...*wire.Record) *world.Node {
	return c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *world.Node) bool {
		return !slices.ContainsFunc(records, func(record *wire.Record) bool { return location.HasMemberOn(record.Configuration, node.Self.Name) })
	})]
}

func (c *cluster) findStoredRecord(key string) (newest *wire.Record) {
	for _, node := range c.Nodes() {
		node.Do(func() { newest = location.Newest(newest, getFabric(node).Engine().Catalog().FindRecord(key)) })
	}
	return newest
}

func TestHomeShardRefusesACommandThatSpeaksForAnotherNode(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	c.RunFor(time.Second)
	key := location.DocumentKey(documentID)
	shardKey := location.HomeShardKey(key)
	record, shard := c.findStoredRecord(key), c.findStoredRecord(shardKey)
	stolenNode, forged := c.findStranger(record, shard), record.CloneVT()
	forged.Epoch += 100
	submitRequest := func(request *wire.Request) *wire.Response {
		return c.callNode(stolenNode, location.Owner(shard), wire.NewRequestMessage(shardKey, request)).GetResponse()
	}
	for _, command := range []*wire.ShardCommand{
		{Updates: []*wire.KeyedRecord{{Key: key, Record: forged}}},
		{Stop: &wire.StopRegistration{NodeName: location.Owner(record).Name, StartCount: 100, SuccessorBootId: 1}},
	} {
		for _, request := range []*wire.Request{{}, {ForwardCount: 1}, {FromGateway: true}, {FromGateway: true, ForwardCount: 1}} {
			request.Operation = &wire.Request_ShardCommand{ShardCommand: command}
			response := submitRequest(request)
			require.NotNil(t, response.Error, "%v", request)
		}
	}
	registered := submitRequest(&wire.Request{Operation: &wire.Request_ShardRead{ShardRead: &wire.ShardRead{Key: key}}}).Registered
	require.Less(t, registered.Epoch, forged.Epoch)
}

func TestReplicaRefusesATransferThatAStrangerRelays(t *testing.T) {
	c := newCluster(t)
	c.appendEdits(0, 1, "a")
	key := location.DocumentKey(documentID)
	record := c.findStoredRecord(key)
	follower := location.RankMembers(record)[1]
	header := &wire.TransferHeader{Record: record, ReplicaId: follower.ReplicaId, SenderId: record.OwnerId, Term: record.Epoch}
	chunk := &wire.Chunk{TransferId: 1, Source: location.Owner(record), Header: header}
	reply := c.callNode(c.findStranger(record), follower.Node, &wire.Message{Key: key, Body: &wire.Message_Chunk{Chunk: chunk}})
	require.Contains(t, reply.GetChunkAck().GetRefusal(), "not a member")
}

func TestForgedUploadsSpareWhatTheArchiveHadBefore(t *testing.T) {
	const retention = 8 * time.Minute
	c := newArchivingCluster(t, retention)
	var upload *wire.ArchiveCall
	c.OnSend = func(_, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if call := message.GetArchiveCall(); len(call.GetObject().GetEntries()) > 0 {
				upload = call.CloneVT()
			}
		}
		return true
	}
	c.appendEdits(0, 1, "a")
	c.RunFor(2 * archiveInterval)
	c.OnSend = nil
	storedKey := c.Objects.ListKeys()[slices.IndexFunc(c.Objects.ListKeys(), func(key string) bool { return strings.HasSuffix(key, ".segment") })]
	_, stored := object.ParseKey(storedKey)
	c.RunFor(retention)
	stolenAt := time.UnixMilli(c.getWallTimeMs())

	// These replace the segment, supersede its history, and make the retention of a deletion look over.
	require.Nil(t, c.submitRequest(0, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}).Error)
	for _, name := range []*wire.ObjectName{
		stored,
		{Kind: wire.ObjectKind_OBJECT_KIND_SEGMENT, Generation: 1, HistoryId: 7, FirstIndex: 2, LastIndex: 2, TimeMs: 1},
		{Kind: wire.ObjectKind_OBJECT_KIND_BASE, Generation: 1, HistoryId: 7, FirstIndex: 2, LastIndex: 2, TimeMs: 1},
		{Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, Generation: 1, HistoryId: 7, TimeMs: 1},
	} {
		upload.Name, upload.Object = name, &wire.ArchiveObject{}
		message := &wire.Message{Body: &wire.Message_ArchiveCall{ArchiveCall: upload.CloneVT()}}
		reply := c.callNode(c.Nodes()[0], c.getSiteNodes(archiverSiteIndexes[0])[0].Self, message)
		require.Nil(t, reply.GetArchiveResult().GetResponse().Error)
	}
	c.RunFor(retention / 2)

	target, source := c.newCommandTarget(), backup.ArchiveSource{Store: history.HideLaterObjects(c.Objects, stolenAt), TimeMs: history.Latest}
	require.NoError(t, target.RestoreArchive(t.Context(), source, backup.RestoreOptions{AddedPrefix: "restored-"}, &backup.ArchiveOutcome{}))
	require.Empty(t, target.ListFailures())
	page := c.Submit(c.Nodes()[0], "restored-"+documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}).Page
	require.NotNil(t, page, "the document was not restored")
	require.Equal(t, []string{"a"}, listContents(page))
}
