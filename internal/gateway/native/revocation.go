package native

import (
	"cmp"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
)

func (c *connection) handleRevoke(id uint32, request *protocol.Request) {
	grant, refusal := c.config.Verifier.AuthorizeRevocation(request.Token, request.DocumentId)
	subject := request.GetRevoke().Subject
	if failure := cmp.Or(checkOperationFields(request), convert.ValidateRevocation(subject, request.DocumentId), refusal); failure != nil {
		c.sendResponse(id, &protocol.Response{Error: failure})
		return
	}
	converted := convert.NewRevokeRequest(subject, grant)
	c.startRequest(id, func(finish func()) {
		c.config.Service.Submit(request.DocumentId, converted, func(response *wire.Response) { c.answerRequest(pageDownload{id: id}, response, finish) })
	})
}
