package native

import (
	"cmp"
	"context"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/convert"
	"github.com/bivane/fabric/internal/gateway/pagememo"
	"github.com/bivane/fabric/internal/gateway/problem"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
)

// requestMemoryBytes is the memory of a Request until it has its answer.
const requestMemoryBytes = 2 << 10

func (c *connection) handleRequest(id uint32, request *protocol.Request) {
	if request.Residency != nil && request.GetCreate() == nil && request.GetCopy() == nil && request.GetStoreYjsUpdate() == nil {
		c.sendResponse(id, &protocol.Response{Error: protocol.NewError(protocol.CodeInvalidRequest, "residency requires an operation that creates a document")})
		return
	}
	if request.GetStoreYjsUpdate() != nil || request.GetCompactYjsDocument() != nil {
		c.handleYjsRequest(id, request)
		return
	}
	if request.GetRevoke() != nil {
		c.handleRevoke(id, request)
		return
	}
	if request.GetCopy() != nil {
		c.handleCopy(id, request)
		return
	}
	converted, permission, failure := convertRequest(request)
	if failure == nil {
		authorize := c.config.Verifier.Authorize
		if request.GetListDocuments() != nil || request.GetReadChanges() != nil {
			authorize = c.config.Verifier.AuthorizePrefix
		}
		var grant *auth.Grant
		if grant, failure = authorize(request.Token, request.DocumentId, permission); failure == nil {
			converted.Tenant, failure = uint32(grant.Tenant()), c.checkTenant(grant.Tenant(), admission.Read)
			converted.SetToken(grant.Subject(), grant.GetIssueTime())
			if request.GetDelete() != nil {
				c.config.Verifier.LogAction("delete", grant, request.DocumentId)
			} else if request.GetMove() != nil {
				c.config.Verifier.LogAction("move", grant, request.DocumentId)
			}
		}
		if failure == nil && permission == auth.Write {
			converted.Residency, failure = grant.ResolveResidency(request.Residency)
		}
	}
	if failure != nil {
		c.sendResponse(id, &protocol.Response{Error: failure})
		return
	}
	converted.SetElapsed(c.socket.GetInputWait())
	target := pageDownload{id: id, documentID: request.DocumentId, tenant: admission.Tenant(converted.Tenant)}
	converted.AcceptsInterim = request.GetRead() != nil
	c.startRequest(id, func(finish func()) {
		var notices *progressNotices
		c.config.Service.Submit(request.DocumentId, converted, func(response *wire.Response) {
			if !response.IsInterim {
				notices.stop()
				c.answerRequest(target, response, finish)
			} else if notices == nil {
				notices = c.startProgressNotices(id, 0)
			}
		})
	})
}

// startJob is startRequest for a Request with several steps. run blocks until it has the answer.
// Its context ends when grant is revoked for documentID.
func (c *connection) startJob(id uint32, grant *auth.Grant, documentID string, run func(context.Context) *protocol.Response) {
	c.startRequest(id, func(finish func()) {
		notices := c.startNoticesAtDeadline(id)
		go func() {
			defer finish()
			ctx, stopWatch := c.config.Verifier.BindContext(context.Background(), grant, auth.Scope{ID: documentID})
			defer stopWatch()
			response := run(ctx)
			notices.stop()
			c.sendResponse(id, response)
		}()
	})
}

// startRequest refuses the Request with id, or calls start, which must call finish after it has answered.
func (c *connection) startRequest(id uint32, start func(finish func())) {
	if refusal := c.credits.take(0); refusal != nil {
		c.sendResponse(id, &protocol.Response{Error: refusal})
		return
	}
	if refusal := c.config.Gate.AdmitRequest(admission.Read, requestMemoryBytes); refusal != nil {
		c.credits.release(0)
		c.sendResponse(id, &protocol.Response{Error: refusal})
		return
	}
	c.busy.awaitedCount.Add(1)
	start(func() {
		c.credits.release(0)
		c.config.Gate.Release(admission.Read, requestMemoryBytes)
		c.busy.awaitedCount.Add(-1)
	})
}

func (c *connection) answerRequest(target pageDownload, response *wire.Response, finish func()) {
	converted := &protocol.Response{
		Error:       problem.FromWire(response.Error),
		Route:       convert.Route(response.ForwardCount, response.LookupHops, response.RedirectCount),
		Created:     response.Created,
		Location:    convert.Location(response.Location),
		VersionPage: convertVersions(response),
	}
	if response.Location != nil {
		converted.TimeMs = new(time.Now().UnixMilli())
	}
	if response.DocumentId != "" {
		converted.DocumentId = &response.DocumentId
	}
	if page := response.SummaryPage; page.GetCursor() != "" {
		converted.ChangePage = convert.ChangePage(page)
	} else if page != nil {
		converted.DocumentList = convert.DocumentList(page)
	}
	if page := response.Page; pagememo.IsLarge(page) {
		go func() {
			defer finish()
			target.response = converted
			c.sendLargeResponse(target, page)
		}()
		return
	}
	converted.Page = convert.Page(response.Page)
	c.sendResponse(target.id, converted)
	finish()
}

func validateRequest(request *protocol.Request) *protocol.Error {
	return cmp.Or(protocol.ValidateDocumentID(request.DocumentId), checkOperationFields(request))
}

// convertRequest returns the fabric's form of request and the permission that it needs. It extends the
// prefix of a generated ID in request.DocumentId to a stem.
func convertRequest(request *protocol.Request) (_ *wire.Request, _ auth.Permission, failure *protocol.Error) {
	if request.GetCreate().GetGeneratesId() {
		request.DocumentId, failure = convert.DrawIDStem(request.DocumentId)
		return convert.NewGeneratedCreate(), auth.Write, cmp.Or(failure, checkOperationFields(request))
	}
	if list := request.GetListDocuments(); list != nil {
		converted, failure := convert.NewListRequest(request.DocumentId, list.After, uint64(list.Limit))
		return converted, auth.Read, cmp.Or(failure, checkOperationFields(request))
	}
	if read := request.GetReadChanges(); read != nil {
		converted, failure := convert.NewChangesRequest(request.DocumentId, read.Cursor)
		return converted, auth.Read, cmp.Or(failure, checkOperationFields(request))
	}
	if failure := validateRequest(request); failure != nil {
		return nil, "", failure
	}
	switch operation := request.Operation.(type) {
	case *protocol.Request_Read:
		return convertRead(operation.Read)
	case *protocol.Request_ListVersions:
		read := &wire.HistoryRead{ListsVersions: true, Before: operation.ListVersions.Before, Limit: &operation.ListVersions.Limit}
		return &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: read}}, auth.History, nil
	case *protocol.Request_Create:
		return &wire.Request{RequestId: operation.Create.GetCreationId(), Operation: &wire.Request_Create{Create: &wire.Create{}}}, auth.Write, nil
	case *protocol.Request_Locate:
		return wire.NewLocateRequest(), auth.Read, nil
	case *protocol.Request_Move:
		site, fence := operation.Move.Site, operation.Move.Fence
		move := &wire.Request{Operation: &wire.Request_Move{Move: &wire.Move{Site: site}}}
		return convert.ApplyFence(move, fence), auth.Admin, cmp.Or(protocol.ValidateSiteName(site), checkFields(fence))
	case *protocol.Request_Delete:
		return &wire.Request{Operation: &wire.Request_Delete{Delete: &wire.Delete{}}}, auth.Admin, nil
	default:
		return nil, "", protocol.NewError(protocol.CodeInvalidRequest, "the Request has no known operation")
	}
}

func (c *connection) sendResponse(id uint32, response *protocol.Response) {
	c.sendAnswer(&protocol.ServerMessage{Id: id, Body: &protocol.ServerMessage_Response{Response: response}}, response.Error)
}
