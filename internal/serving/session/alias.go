package session

import (
	"slices"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// resolveAliases returns page as an editor sees it. An editor recognizes its own edits by their client
// ID, so if another subject has taken that ID, the alias goes to the other's edits instead of its own.
func (s *session) resolveAliases(page *wire.Page) *wire.Page {
	if !s.options.Editor {
		return page
	}
	resolved := page
	for index, edit := range page.Edits {
		clientID := s.resolveClientID(edit)
		if clientID == edit.ClientId {
			continue
		}
		if resolved == page {
			resolved = page.CopyHeader(slices.Clone(page.Edits))
			resolved.Snapshot, resolved.SnapshotIndex = page.Snapshot, page.SnapshotIndex
		}
		resolved.Edits[index] = edit.CloneVT()
		resolved.Edits[index].ClientId = clientID
	}
	return resolved
}

func (s *session) resolveClientID(edit *wire.Edit) string {
	switch ownID := s.options.ClientID; {
	case !strings.HasPrefix(edit.ClientId, ownID):
	case edit.ClientId == ownID:
		if edit.Subject != "" && edit.Subject != s.options.Subject {
			return service.MakeAlias(ownID, edit.Subject)
		}
	case edit.ClientId == service.MakeAlias(ownID, s.options.Subject):
		return ownID
	}
	return edit.ClientId
}
