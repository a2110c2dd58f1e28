package generator

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/checker"
)

// minCacheMembers is the number of members from which a document has an editCache.
const minCacheMembers = 32

// checkedEdit is a member's edit that the checker has seen.
type checkedEdit struct {
	*client.Edit
	author *member
	// start is when its latency starts, and ackPath is that of its author through placedOwner.
	start, ackPath time.Duration
	placedOwner    int
}

func (m *member) newCheckedEdit(edit *client.Edit, start time.Duration) checkedEdit {
	owner := m.document.phase.placedOwner
	return checkedEdit{edit, m, start, m.getAckPath(owner), owner}
}

// editCache holds a document's recent edits by seq. Subscribers compare their copies with it on several
// processors, whereas the checker needs the document's mutex.
type editCache [1024]atomic.Pointer[checkedEdit]

func (c *editCache) addEdit(edit checkedEdit) { c[edit.Seq%uint64(len(c))].Store(&edit) }

// findEqualEdit returns nil unless an edit in the cache equals edit in every field.
func (c *editCache) findEqualEdit(edit *client.Edit) *checkedEdit {
	cached := c[edit.Seq%uint64(len(c))].Load()
	if cached == nil || !areEditsEqual(cached.Edit, edit) {
		return nil
	}
	return cached
}

func areEditsEqual(a, b *client.Edit) bool {
	return a.Seq == b.Seq && a.ClientSeq == b.ClientSeq && a.ClientId == b.ClientId && bytes.Equal(a.Data, b.Data)
}

// subscription checks and measures the pages of one session of a member.
type subscription struct {
	member   *member
	openTime time.Duration
	site     int
	siteRTT  time.Duration
	// position is the last seq that the session has. The member's reader may be behind it.
	position atomic.Uint64
	// checkEdits passes edits to the checker, under the document's mutex.
	checkEdits    func([]*client.Edit)
	checkSnapshot func(*client.Snapshot)
}

func newSubscription(m *member) *subscription {
	s := &subscription{member: m, openTime: m.openTime, site: m.plan.Site, siteRTT: m.getUserRTT(m.plan.Site)}
	if m.yjs != nil {
		return s
	}
	s.position.Store(m.getReader().Position())
	s.checkSnapshot = bindCallback(m, func(m *member, snapshot *client.Snapshot, _ time.Duration) {
		m.document.checkSnapshot(m.getReader(), snapshot)
		s.position.Store(m.reader.Position())
	})
	s.checkEdits = bindCallback(m, (*member).checkEdits)
	return s
}

// handlePage runs without the document's mutex.
func (s *subscription) handlePage(page *client.Page) {
	d, edits := s.member.document, page.Edits
	if page.Snapshot != nil {
		s.checkSnapshot(page.Snapshot)
	}
	if d.recentEdits != nil {
		for now := d.generator.getTime(); len(edits) > 0; edits = edits[1:] {
			cached := d.recentEdits.findEqualEdit(edits[0])
			if cached == nil || !s.position.CompareAndSwap(cached.Seq-1, cached.Seq) {
				break
			}
			s.measureDelivery(cached, now)
		}
	}
	if len(edits) > 0 {
		s.checkEdits(edits)
	}
}

func (s *subscription) measureDelivery(edit *checkedEdit, now time.Duration) {
	// An edit from before the session is part of its open, and not a delivery.
	if edit.author == s.member || edit.start < max(s.openTime, 0) {
		return
	}
	d, kind := s.member.document, result.ListenerWait
	if s.member.yjs != nil {
		kind = result.YWebsocketWait
	}
	d.faultState.observeWait(kind, edit.start, now)
	// Each ack path is a round trip to the owner site and one from there to a replica.
	path := (edit.ackPath + s.siteRTT + d.generator.world.Floor.GetPath(s.site, edit.placedOwner)) / 2
	d.generator.recorder.recordDelivery(d.plan.GroupIndex, now-edit.start, path)
}

func (m *member) checkEdits(edits []*client.Edit, now time.Duration) {
	d, reader := m.document, m.getReader()
	if m.isOpening {
		d.generator.recorder.responseCount.Add(1)
	}
	for _, edit := range edits {
		writer := reader.RecordEdit(convertEdit(edit))
		if writer == nil || writer.Index() >= len(d.authors) || d.authors[writer.Index()] == nil {
			continue
		}
		author := d.authors[writer.Index()]
		checked := author.newCheckedEdit(edit, author.starts[edit.ClientSeq-1])
		if d.recentEdits != nil {
			d.recentEdits.addEdit(checked)
		}
		m.subscription.measureDelivery(&checked, now)
	}
	m.subscription.position.Store(reader.Position())
}

// getReader returns the member's reader, advanced over the edits that equalled those in the editCache.
func (m *member) getReader() *checker.Reader {
	if m.subscription != nil {
		m.reader.RecordCheckedEdits(m.subscription.position.Load())
	}
	return m.reader
}

func convertEdit(edit *client.Edit) checker.Edit {
	return checker.Edit{Seq: edit.Seq, ClientID: edit.ClientId, ClientSeq: edit.ClientSeq, Data: edit.Data}
}
