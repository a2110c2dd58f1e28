package session

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	collectionDelay = 100 * time.Millisecond
	// provisionalPeriod exceeds a client's search for its nearest site.
	provisionalPeriod = 3 * time.Second
)

// editorSet describes the sessions below a feed that may write. See wire.Interest. Its slices are immutable.
type editorSet struct {
	sessionCount                uint32
	visiblePeople, hiddenPeople []uint32
	seqBeforeEditors            *uint64
}

func getEditors(interest *wire.Interest) editorSet {
	return editorSet{interest.EditorCount, interest.VisiblePeople, interest.HiddenPeople, interest.SeqBeforeEditors}
}

func (e editorSet) equals(other editorSet) bool {
	return e.sessionCount == other.sessionCount && isSameSeq(e.seqBeforeEditors, other.seqBeforeEditors) &&
		slices.Equal(e.visiblePeople, other.visiblePeople) && slices.Equal(e.hiddenPeople, other.hiddenPeople)
}

func (e editorSet) newInterest() *wire.Interest {
	return &wire.Interest{
		EditorCount: e.sessionCount, VisiblePeople: e.visiblePeople, HiddenPeople: e.hiddenPeople, SeqBeforeEditors: e.seqBeforeEditors,
	}
}

func isSameSeq(a, b *uint64) bool { return a == b || a != nil && b != nil && *a == *b }

// getLowerSeq ignores an argument that is nil.
func getLowerSeq(a, b *uint64) *uint64 {
	if a == nil || b != nil && *b < *a {
		return b
	}
	return a
}

func addPeople(people []uint32, added ...uint32) []uint32 {
	for _, personID := range added {
		if len(people) < wire.MaxReportedPeople && !slices.Contains(people, personID) {
			people = append(people, personID)
		}
	}
	return people
}

// countEditor adds or subtracts one editor's session. With many sessions, the people are collected later and
// once, because a pass for each open would take quadratic time.
func (f *feed) countEditor(delta int) {
	if len(f.sessions) <= wire.MaxReportedPeople {
		f.collectEditors()
		return
	}
	f.editors.sessionCount += uint32(delta)
	if !f.collectionTimer.IsPending() {
		f.collectionTimer = f.manager.env.Clock.AfterFunc(collectionDelay, func() {
			if !f.isClosed() {
				f.collectEditors()
				f.reportInterest()
			}
		})
	}
}

// collectEditors recomputes f.editors after a change to a session or a subscriber.
func (f *feed) collectEditors() {
	var editors editorSet
	for _, below := range f.subscribers {
		editors.sessionCount += below.editors.sessionCount
		editors.visiblePeople = addPeople(editors.visiblePeople, below.editors.visiblePeople...)
		editors.hiddenPeople = addPeople(editors.hiddenPeople, below.editors.hiddenPeople...)
		editors.seqBeforeEditors = getLowerSeq(editors.seqBeforeEditors, below.editors.seqBeforeEditors)
	}
	for _, open := range f.sessions {
		switch {
		case !open.options.Editor:
			continue
		case open.options.IsBot, open.options.IsProvisional:
		case open.options.IsHidden:
			editors.hiddenPeople = addPeople(editors.hiddenPeople, open.personID)
		default:
			editors.visiblePeople = addPeople(editors.visiblePeople, open.personID)
		}
		editors.sessionCount++
		if open.isYjsEditor {
			editors.seqBeforeEditors = getLowerSeq(editors.seqBeforeEditors, open.seqBeforeEditors)
		}
	}
	f.editors = editors
	if editors.sessionCount == 0 {
		f.seqBeforeEditors = nil
	}
}

// getSeqBeforeEditors returns Page.SeqBeforeEditors for an editor that opens with head, also if the owner has not set it.
func getSeqBeforeEditors(head *wire.Page) *uint64 {
	if wire.HasYjsContent(head.Flags) && !head.HasNoEditor {
		return new(head.SeqBeforeEditors)
	}
	return new(head.Seq)
}

// reportYjsEditor reports s.seqBeforeEditors once the document has Yjs content, which may follow the open.
func (s *session) reportYjsEditor() {
	if s.options.Editor && !s.isYjsEditor && wire.HasYjsContent(s.feed.head.Flags) {
		s.isYjsEditor = true
		s.reportEditorChange()
	}
}

// SetHidden implements service.Session.
func (s *session) SetHidden(isHidden bool) {
	if s.options.IsHidden != isHidden {
		s.options.IsHidden = isHidden
		s.reportEditorChange()
	}
}

func (s *session) endProvisionalPeriod() {
	s.options.IsProvisional = false
	s.reportEditorChange()
}

// SetClientName implements service.Session.
func (s *session) SetClientName(name string) {
	s.personID = wire.ComputePersonID(s.options.Subject, name)
	s.reportEditorChange()
}

func (s *session) reportEditorChange() {
	if s.options.Editor && s.phase != phaseClosed {
		s.feed.countEditor(0)
		s.feed.reportInterest()
	}
}
