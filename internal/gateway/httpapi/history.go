package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/copying"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/serving/service"
)

type versionsBody struct {
	Versions []versionBody `json:"versions"`
	More     bool          `json:"more"`
}

type versionBody struct {
	Seq      uint64   `json:"seq"`
	Time     string   `json:"time,omitempty"`
	Subjects []string `json:"subjects"`
}

// authorizeMore checks a permission that only some requests to an endpoint need.
func (c *call) authorizeMore(documentID string, permission auth.Permission) *protocol.Error {
	_, failure := c.config.Verifier.Authorize(auth.GetBearerToken(c.request), documentID, permission)
	return failure
}

// getTimeMs returns nil if the parameter is absent.
func (q *query) getTimeMs(name string) *int64 {
	text, found := q.getString(name)
	if !found {
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		q.recordError("the parameter %s is %.64q; it must be an RFC 3339 time such as 2027-01-31T14:30:00Z, with a plus sign written as %%2B", name, text)
	}
	return new(parsed.UnixMilli())
}

// buildReadRequest returns the request for read, or for the earlier version that the query names.
func (c *call) buildReadRequest(read *wire.Read) (*wire.Request, *protocol.Error) {
	atSeq, atTimeMs := c.query.getNumber("at_seq", 0), c.query.getTimeMs("at_time")
	if atSeq == nil && atTimeMs == nil {
		return &wire.Request{Operation: &wire.Request_Read{Read: read}}, c.query.failure
	}
	version := &wire.HistoryRead{AtSeq: atSeq, After: read.After, Limit: read.Limit}
	if atTimeMs != nil {
		if version.AtTimeMs = *atTimeMs; atSeq != nil {
			c.query.recordError("the parameters at_seq and at_time exclude each other")
		}
	}
	return &wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: version}}, cmp.Or(c.authorizeMore(c.target.DocumentID, auth.History), c.query.failure)
}

func (c *call) listVersions() *protocol.Error {
	read := &wire.HistoryRead{ListsVersions: true}
	if before := c.query.getNumber("before", 1); before != nil {
		read.Before = *before
	}
	if limit := c.query.getNumber("limit", 1); limit != nil {
		read.Limit = new(uint32(min(*limit, math.MaxInt32)))
	}
	if c.query.failure != nil {
		return c.query.failure
	}
	response, failure := c.submitRequest(&wire.Request{Operation: &wire.Request_HistoryRead{HistoryRead: read}})
	if failure != nil {
		return failure
	}
	body := versionsBody{Versions: []versionBody{}, More: response.MoreVersions}
	for _, version := range response.Versions {
		body.Versions = append(body.Versions, versionBody{version.Seq, protocol.FormatTime(version.TimeMs), append([]string{}, version.Subjects...)})
	}
	writeJSON(c.response, http.StatusOK, body)
	return nil
}

// createOrCopy serves a PUT.
func (c *call) createOrCopy() *protocol.Error {
	sourceID, isCopy := c.query.getString("copy_from")
	request := copying.Request{SourceID: sourceID, TargetID: c.target.DocumentID, AtSeq: c.query.getNumber("at_seq", 0), Residency: c.target.Residency}
	switch {
	case !isCopy && request.AtSeq == nil:
		return c.createDocument()
	case !isCopy:
		c.query.recordError("the parameter at_seq requires copy_from")
	case c.target.HistoryID != 0:
		c.query.recordError("the parameters copy_from and history_id exclude each other")
	}
	if failure := cmp.Or(c.query.failure, protocol.ValidateDocumentID(sourceID), c.authorizeMore(sourceID, request.GetSourcePermission())); failure != nil {
		return failure
	}
	copier := copying.Copier{
		Service: service.TenantService{Service: c.config.Service, Tenant: c.target.Tenant},
		Gate:    c.config.Gate, Verifier: c.config.Verifier, ClusterVersion: c.config.Downloads.ClusterVersion,
	}
	request.SourceGrant, request.TargetGrant = c.grant, c.grant
	return c.serveJob(jobSpec{run: func(ctx context.Context) jobResult {
		ctx, stopWatch := c.config.Verifier.BindContext(ctx, c.grant, auth.Scope{ID: sourceID})
		defer stopWatch()
		isNew, failure := copier.CopyDocument(ctx, request)
		if failure != nil {
			return jobResult{failure: failure}
		}
		return newCreationResult(request.TargetID, isNew)
	}})
}
