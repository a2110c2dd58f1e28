package session

import (
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
)

func (m *Manager) createWithGeneratedID(stem string, request *wire.Request, done func(*wire.Response)) {
	request.GetCreate().CompletesId = false
	if m.handler.CheckReady() != nil {
		// This refuses the request. A survey would find no home shard yet.
		m.Submit(stem, request, done)
		return
	}
	documentID := m.handler.CompleteID(stem)
	m.Submit(documentID, request, func(response *wire.Response) {
		if response.Error == nil {
			response.DocumentId = documentID
		} else {
			m.handler.HandleCreationFailure(documentID)
		}
		done(response)
	})
}

// PrepareRoute makes the node that routes key for this site find and dial the key's owner.
func (m *Manager) PrepareRoute(key string) {
	m.submitToSite(key, wire.NewLocateRequest(), func(*wire.Response, *link.Peer) {})
}
