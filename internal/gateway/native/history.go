package native

import (
	"cmp"
	"context"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/copying"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

// convertRead is convertRequest for a Read.
func convertRead(read *protocol.Read) (_ *wire.Request, _ auth.Permission, failure *protocol.Error) {
	if read.AtSeq == nil && read.AtTimeMs == nil {
		return &wire.Request{HistoryId: read.HistoryId, Operation: &wire.Request_Read{Read: &wire.Read{After: read.After, Limit: read.Limit}}}, auth.Read, nil
	}
	if read.AtSeq != nil && read.AtTimeMs != nil {
		failure = protocol.NewError(protocol.CodeInvalidRequest, "at_seq and at_time_ms exclude each other")
	}
	version := &wire.HistoryRead{AtSeq: read.AtSeq, AtTimeMs: read.GetAtTimeMs(), After: read.After, Limit: read.Limit}
	return &wire.Request{HistoryId: read.HistoryId, Operation: &wire.Request_HistoryRead{HistoryRead: version}}, auth.History, failure
}

func convertVersions(response *wire.Response) *protocol.VersionPage {
	if len(response.Versions) == 0 {
		return nil
	}
	page := &protocol.VersionPage{More: response.MoreVersions}
	for _, version := range response.Versions {
		page.Versions = append(page.Versions, &protocol.Version{Seq: version.Seq, TimeMs: version.TimeMs, Subjects: version.Subjects})
	}
	return page
}

func (c *connection) handleCopy(id uint32, request *protocol.Request) {
	operation := request.GetCopy()
	copied := copying.Request{SourceID: operation.SourceId, TargetID: request.DocumentId, AtSeq: operation.AtSeq}
	grant, targetRefusal := c.config.Verifier.Authorize(request.Token, copied.TargetID, auth.Write)
	sourceGrant, sourceRefusal := c.config.Verifier.Authorize(operation.SourceToken, copied.SourceID, copied.GetSourcePermission())
	failure := cmp.Or(validateRequest(request), protocol.ValidateDocumentID(copied.SourceID), targetRefusal, sourceRefusal)
	if failure == nil {
		copied.Residency, failure = grant.ResolveResidency(request.Residency)
		failure = cmp.Or(failure, c.checkTenant(grant.Tenant(), admission.Read))
	}
	if failure != nil {
		c.sendResponse(id, &protocol.Response{Error: failure})
		return
	}
	copier := copying.Copier{
		Service: service.TenantService{Service: c.config.Service, Tenant: grant.Tenant()},
		Gate:    c.config.Gate, Verifier: c.config.Verifier, ClusterVersion: c.config.ClusterVersion,
	}
	copied.SourceGrant, copied.TargetGrant = sourceGrant, grant
	c.startJob(id, grant, copied.TargetID, func(ctx context.Context) *protocol.Response {
		ctx, stopWatch := c.config.Verifier.BindContext(ctx, sourceGrant, auth.Scope{ID: copied.SourceID})
		defer stopWatch()
		isNew, failure := copier.CopyDocument(ctx, copied)
		return &protocol.Response{Error: failure, Created: isNew}
	})
}
