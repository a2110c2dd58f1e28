package simulation

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/invariant"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// document compares what the clients of one document receive with each other, through the checker,
// and with what its group has really committed.
type document struct {
	*cluster
	id, key string
	// residency, which may be nil, is that of every request that may create the document.
	residency *wire.Residency
	history   *checker.Document
	group     *invariant.Group
	// isCreated is set once a response has said that its request created the document.
	isCreated bool
	// snapshots holds every snapshot that was sent. No two are equal, and those at largeSnapshotSeqs are large.
	snapshots         []*wire.Snapshot
	largeSnapshotSeqs []uint64
	maxSnapshotSeq    uint64
	// openRequestCounts counts, for each effect that is tracked, the requests that have no final answer.
	openRequestCounts map[invariant.Effect]int
	// lastAppend holds an edit of the last append that was acknowledged.
	lastAppend *wire.Append
}

func (c *cluster) trackDocument(id string) *document {
	key := location.DocumentKey(id)
	d := &document{
		cluster: c, id: id, key: key, history: c.checker.NewDocument(id), group: c.monitor.GetGroup(key), openRequestCounts: map[invariant.Effect]int{},
	}
	d.residency = c.chooseResidency()
	c.documents, d.group.Residency = append(c.documents, d), d.residency.GetLabel()
	d.group.OnEffect = d.checkEffect
	return d
}

// addDocument returns a document that does not exist yet, and whose home shard does.
func (c *cluster) addDocument() *document {
	for {
		c.lastDocumentNumber++
		id := fmt.Sprint(c.lastDocumentNumber)
		if slices.Contains(c.config.fabric.InitialShards, location.HomeShardIndex(location.DocumentKey(id))) {
			return c.trackDocument(id)
		}
	}
}

func (d *document) isDeleted() bool { return d.group.Configuration().GetDeleted() }

// submitRequest sends request to node. done is not called if the node stops first.
func (d *document) submitRequest(node *world.Node, request *wire.Request, done func(*wire.Response)) {
	if request.CreatesDocument() {
		request.Residency = d.residency
	}
	testbed.ConnectTo(node).Submit(d.id, request, d.wrapCallback(node, done))
}

// wrapCallback adds the checks that hold for every response to a request that starts now.
func (d *document) wrapCallback(node *world.Node, done func(*wire.Response)) func(*wire.Response) {
	didExist, wasDeleted, isAnswered := d.isCreated || d.group.Configuration() != nil, d.isDeleted(), false
	return func(response *wire.Response) {
		d.tracef("%s answers a client of %s: %v", node, d.key, summary{response})
		d.history.RecordRoute(response.ForwardCount, response.LookupHops)
		d.history.RecordPath(response.Location.GetPath())
		switch {
		case isAnswered:
			d.reportf("two responses", "%s answered a request for %s twice", node, d.id)
		case response.Created && d.isCreated:
			d.reportf("I6 created twice", "two requests created %s", d.id)
		case response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_NOT_FOUND && didExist:
			d.reportf("I6 false not found", "%s did not find %s", node, d.id)
		case wasDeleted && (response.Error == nil || len(response.Acks) > 0):
			d.reportf("I9 success after deletion", "%s served a request that began after the deletion of %s", node, d.id)
		}
		d.isCreated, isAnswered = d.isCreated || response.Created, true
		done(response)
	}
}

// checkError reports a terminal error that is neither allowed nor a true report of the deletion.
func (d *document) checkError(failure *wire.Error, allowed ...wire.ErrorCode) {
	if failure == nil {
		return
	}
	d.counters["client."+failure.Code.String()]++
	if d.isDeleted() {
		allowed = append(allowed, wire.ErrorCode_ERROR_CODE_DELETED)
	}
	if d.residency != nil && d.group.Configuration() == nil && d.mayLackLabelledDomains() {
		allowed = append(allowed, wire.ErrorCode_ERROR_CODE_RESIDENCY_UNSATISFIABLE)
	}
	if !failure.IsRetryable() && !slices.Contains(allowed, failure.Code) {
		d.reportf("unexpected "+failure.Code.String(), "%s: %s", d.id, failure.Message)
	}
}

// beginLinearizableRead returns the check of I3 for a read that starts now.
func (d *document) beginLinearizableRead() func(seq uint64) {
	minimumSeq, wasDeleted := d.group.Seq(), d.isDeleted()
	return func(seq uint64) {
		if seq < minimumSeq || seq > d.group.Seq() || wasDeleted {
			d.reportf("I3 read is not linearizable", "a read of %s returned seq %d; committed: %d at its start, %d now; deleted at its start: %t",
				d.id, seq, minimumSeq, d.group.Seq(), wasDeleted)
		}
	}
}

// readPage reads the page that follows the position of reader.
func (d *document) readPage(node *world.Node, reader *checker.Reader, limit *uint32, done func(*wire.Response)) {
	checkSeq := d.beginLinearizableRead()
	d.submitRequest(node, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{After: reader.Position(), Limit: limit}}}, func(response *wire.Response) {
		d.checkError(response.Error, wire.ErrorCode_ERROR_CODE_NOT_FOUND)
		if page := response.Page; page != nil {
			d.counters["client.read"]++
			checkSeq(page.Seq)
			reader.RecordHead(checker.Head{Seq: page.Seq, Epoch: page.Epoch, Owner: page.Owner})
			d.recordPage(reader, page)
		}
		done(response)
	})
}

func (d *document) recordPage(reader *checker.Reader, page *wire.Page) {
	if snapshot := page.Snapshot; snapshot != nil {
		d.counters["client.received_snapshot"]++
		isEqual := func(sent *wire.Snapshot) bool {
			return sent.Seq == snapshot.Seq && bytes.Equal(sent.Data, snapshot.Data)
		}
		if !slices.ContainsFunc(d.snapshots, isEqual) {
			d.reportf("wrong snapshot", "%s has %.40q at seq %d", d.id, snapshot.Data, snapshot.Seq)
		}
		reader.RecordSnapshot(snapshot.Seq)
	}
	for _, edit := range page.Edits {
		if d.group.FindSeq(edit.ClientId, edit.ClientSeq) != edit.Seq {
			d.reportf("I2 uncommitted edit is readable", "%s returned seq %d", d.id, edit.Seq)
		}
		reader.RecordEdit(checker.Edit{Seq: edit.Seq, ClientID: edit.ClientId, ClientSeq: edit.ClientSeq, Data: edit.Data})
	}
}

func (d *document) makeSnapshot(seq uint64) *wire.Snapshot {
	data := fmt.Appendf(nil, "number %d of %s up to %d;", len(d.snapshots), d.id, seq)
	if slices.Contains(d.largeSnapshotSeqs, seq) {
		data = bytes.Repeat(data, largeSnapshotBytes/len(data))
	}
	d.snapshots = append(d.snapshots, &wire.Snapshot{Seq: seq, Data: data})
	return &wire.Snapshot{Seq: seq, Data: data}
}

func (d *document) writeSnapshot(node *world.Node, seq uint64) {
	d.maxSnapshotSeq = max(d.maxSnapshotSeq, seq)
	snapshot := d.makeSnapshot(seq)
	d.submitWrite(node, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}, d.checkCommand)
}

func (d *document) requestMove(node *world.Node, site string) {
	d.submitRequest(node, &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: site}}}, d.checkCommand)
}

func (d *document) requestDeletion(node *world.Node) {
	d.submitWrite(node, &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}, func(response *wire.Response) {
		d.checkCommand(response)
		if response.Error == nil && !d.isDeleted() {
			d.reportf("I6 deletion before commit", "the deletion of %s succeeded", d.id)
		}
	})
}

func (d *document) checkCommand(response *wire.Response) {
	d.checkError(response.Error, wire.ErrorCode_ERROR_CODE_NOT_FOUND, wire.ErrorCode_ERROR_CODE_MOVE_REFUSED)
}
