package native

import (
	"cmp"
	"context"
	"crypto/rand"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// maxUploadBytes is the limit of a message with ClientMessage.yjs_update.
const maxUploadBytes = httpapi.MaxYjsUpdateBytes + protocol.MaxMessageBytes - protocol.MaxEditBytes

// announcedUpload is a StoreYjsUpdate whose update is the connection's next message. The two are separate,
// so that the token is checked before the upload uses memory. It must still be valid when the upload
// starts. It may expire during the upload, but a revocation refuses it at any time.
type announcedUpload struct {
	id     uint32
	target httpapi.Target
	token  string
	// grant is set when the upload starts.
	grant   *auth.Grant
	refusal *protocol.Error
	// sessionClientID is that of the session that already has the update.
	sessionClientID string
}

func (c *connection) handleYjsRequest(id uint32, request *protocol.Request) {
	store := request.GetStoreYjsUpdate()
	target := httpapi.Target{DocumentID: request.DocumentId, HistoryID: store.GetHistoryId(), KeepsDeleted: store.GetKeepDeleted()}
	target.ComparesContent, target.IsDryRun = store.GetClientId() == "", store.GetIsDryRun()
	grant, refusal := c.config.Verifier.Authorize(request.Token, request.DocumentId, auth.Write)
	if refusal = cmp.Or(validateRequest(request), refusal); refusal == nil {
		refusal = target.ApplyGrant(grant, auth.Write, request.Residency)
		refusal = cmp.Or(refusal, c.checkTenant(target.Tenant, admission.Read))
	}
	switch {
	case store != nil:
		target.RestoreCounterClient = store.RestoreCounterClient
		c.upload = &announcedUpload{id: id, target: target, token: strings.Clone(request.Token), refusal: refusal, sessionClientID: store.ClientId}
	case refusal != nil:
		c.sendResponse(id, &protocol.Response{Error: refusal})
	default:
		c.startJob(id, grant, target.DocumentID, func(ctx context.Context) *protocol.Response {
			result, failure := c.config.Yjs.CompactDocument(ctx, target)
			return &protocol.Response{Error: failure, SnapshotBytes: uint64(result.SnapshotBytes)}
		})
	}
}

// readUpload reads the message of size bytes that c.upload has announced.
func (c *connection) readUpload(size int64) error {
	announced := c.upload
	c.upload = nil
	if announced.refusal == nil {
		announced.grant, announced.refusal = c.config.Verifier.Authorize(announced.token, announced.target.DocumentID, auth.Write)
	}
	if size > maxUploadBytes {
		announced.refusal = cmp.Or(announced.refusal, httpapi.ErrYjsUpdateTooLarge)
	}
	if announced.refusal != nil {
		c.sendResponse(announced.id, &protocol.Response{Error: announced.refusal})
		return c.socket.DiscardPart(size)
	}
	data, err := c.socket.ReadPart(nil, size, maxUploadBytes)
	if err != nil {
		return err
	}
	message := &protocol.ClientMessage{}
	if err := decodeMessage(data, message); err != nil {
		return err
	}
	if _, isUpdate := message.Body.(*protocol.ClientMessage_YjsUpdate); !isUpdate || message.Id != announced.id {
		return newViolation("the message after the StoreYjsUpdate with ID %d is not its yjs_update", announced.id)
	}
	announced.target.ClientID, announced.target.RequiresDependencies = service.MakeRequestClientID(rand.Text()), true
	c.omitUploadEcho(announced)
	c.startUpdate(announced, message.GetYjsUpdate())
	return nil
}

func (c *connection) omitUploadEcho(announced *announcedUpload) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		if s.documentID == announced.target.DocumentID && s.clientID == announced.sessionClientID {
			s.echo.uploadClientID.Store(announced.target.ClientID)
		}
	}
}

// startUpdate stores update from a goroutine. Like an append, it outlasts its connection.
func (c *connection) startUpdate(announced *announcedUpload, update []byte) {
	scope := auth.Scope{ID: announced.target.DocumentID}
	refusal := c.config.Verifier.CheckRevocation(announced.grant, scope)
	if refusal == nil {
		refusal = c.credits.take(len(update))
	}
	if refusal != nil {
		c.sendResponse(announced.id, &protocol.Response{Error: refusal})
		return
	}
	c.busy.awaitedCount.Add(1)
	failure, notices := c.config.Gate.AdmitEdit(len(update)), c.startNoticesAtDeadline(announced.id)
	go func() {
		defer c.credits.release(len(update))
		defer c.busy.awaitedCount.Add(-1)
		var seq uint64
		if failure == nil {
			defer c.config.Gate.ReleaseEdit(len(update))
			ctx, stopWatch := c.config.Verifier.BindContext(context.Background(), announced.grant, scope)
			defer stopWatch()
			seq, failure = c.config.Yjs.StoreUpdate(ctx, announced.target, update)
		}
		notices.stop()
		c.sendResponse(announced.id, &protocol.Response{Error: failure, Seq: &seq})
	}()
}
