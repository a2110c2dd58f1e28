package routing

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/serving/timing"
)

// serveOrForward serves the request if this node is the owner. Otherwise it forwards the request, waits
// for an election, or redirects.
func (a *arrival) serveOrForward() {
	router, key := a.router, a.message.Key
	replica := router.engine.Load(key)
	if replica == nil {
		// A replica that stayed dormant until now may have been replaced without hearing of it.
		replica = router.engine.LoadGroup(key, a.request.GroupId)
		if replica != nil {
			defer replica.Wake()
		}
	}
	if replica != nil && replica.CanServe() && !replica.Configuration().Deleted && !a.lacksQuorum(replica) {
		replica.MarkServed()
		a.service = timing.StartService(router.env)
		request := a.request
		if a.forwardTarget != nil {
			request = stampRequest(request, replica.Record(), true)
			request.ForwardCount, request.EntrySite = a.request.ForwardCount, a.request.EntrySite
		}
		router.handler.ServeRequest(replica, a.from, request, func(response *wire.Response) {
			if response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_REDIRECT {
				response.IsCutOff = a.lacksQuorum(replica)
			}
			a.sendResponse(response, replica.Record())
		})
		return
	}
	record := router.findRecord(key)
	if known := record.GetConfiguration(); known.GetDeleted() && known.Generation < a.request.Generation {
		record = nil // A revival has superseded the deletion.
	}
	switch {
	case record.GetConfiguration().GetDeleted():
		if known := record.Configuration; a.request.GroupId != 0 && a.request.GroupId != known.GroupId &&
			(a.request.Generation == known.Generation || router.handler.HasRevivedHomeShard(key)) {
			// If the sender follows the registered group, it repeats the request at once for as long as it gets this answer.
			router.checkRegistration(key, known)
		}
		a.sendResponse(&wire.Response{Error: NewDeletedError(record)}, record)
	case replica != nil && a.serveContent(record):
	case a.mayForward(replica, record):
		a.forwardRequest(record)
	case replica != nil && a.lacksQuorum(replica):
		// A minority may still know that this replica was removed.
		replica.AwaitOwner(func() {})
		a.sendRedirect(record, true)
	case replica != nil && !a.hasWaited:
		a.hasWaited = true
		replica.AwaitOwnerForRequest(a.request, a.dispatchRequest)
	case record == nil && a.request.GroupId != 0:
		// The node has lost its replica, so only another voter can help.
		a.sendRedirect(nil, true)
	default:
		a.sendRedirect(record, replica != nil && !replica.IsRecovering() && router.links.GetPeer(location.Owner(record)).IsSuspected())
	}
}

// serveContent reports whether the node's replica has taken a read of committed content. It can stream that at the
// pace of the sender's link, which the owner cannot do through a relay.
func (a *arrival) serveContent(record *wire.Record) bool {
	return a.request.GetRead().GetKnownSeq() != 0 && a.forwardCount == 0 && !a.from.IsSelf() &&
		a.router.handler.ServeContent(a.from, a.message.Key, a.request, func(response *wire.Response) { a.sendResponse(response, record) })
}

// lacksQuorum reports whether replica reaches too few voters, which the sender's site may still reach.
func (a *arrival) lacksQuorum(replica *replication.Replica) bool {
	return a.from.Node().Site != a.router.env.Self.Site && !replica.IsRecovering() && !replica.HasReachableQuorum()
}

func (a *arrival) sendRedirect(record *wire.Record, isCutOff bool) {
	response := replication.NewRedirect()
	response.Error = cmp.Or(a.router.handler.DescribeBlockedRecovery(a.message.Key), response.Error)
	response.IsCutOff = isCutOff
	a.sendResponse(response, record)
}

// mayForward applies I5: along a strictly newer record, or once for each version from a replica.
func (a *arrival) mayForward(replica *replication.Replica, record *wire.Record) bool {
	if record == nil || a.isEarly() || a.forwardTarget != nil || a.forwardCount >= MaxForwardCount {
		return false
	}
	owner := a.router.links.GetPeer(location.Owner(record))
	if owner.IsSelf() || owner.IsSuspected() || location.FindExpectedOwner(record).Name == a.router.env.Self.Name {
		return false
	}
	version, followed := location.VersionOf(record), a.getFollowedVersion()
	if version == followed {
		// An avoided owner would only hand a closed group over.
		return replica != nil && !a.request.Relayed && (!owner.IsAvoided() || replica.HasLiveLeader())
	}
	return version.IsAfter(followed) && !a.cameThrough(location.Owner(record).Site)
}

// cameThrough reports whether the reply passes through another site, so that a redirect gets there
// as soon as a forward would, and saves the way back.
func (a *arrival) cameThrough(site string) bool {
	return site != a.router.env.Self.Site && (site == a.from.Node().Site || site == a.request.EntrySite)
}

func (a *arrival) getFollowedVersion() location.Version {
	return location.GetFollowedVersion(a.request)
}

func (a *arrival) forwardRequest(record *wire.Record) {
	router, key := a.router, a.message.Key
	a.forwardCount++
	a.stopStallTimer()
	request := stampRequest(a.request, record, false)
	request.ForwardCount, request.EntrySite = a.forwardCount, GetEntrySite(a.from, a.request)
	request.Relayed = location.VersionOf(record) == a.getFollowedVersion()
	assertProgress(key, a.request, request)
	owner := router.links.GetPeer(location.Owner(record))
	a.forwardTarget, a.forwardedAt = owner, router.env.Clock.Now()
	request.SetElapsed(router.env.Clock.Now() - a.receivedAt)
	owner.Call(wire.NewRequestMessage(key, request), a.deadline-router.env.Clock.Now(), func(reply *wire.Message, err error) {
		response := reply.GetResponse()
		a.forwardCount = max(a.forwardCount, response.GetForwardCount())
		a.isInDoubt = response == nil || response.Error.IsRetryable()
		if errors.Is(err, link.ErrTimeout) {
			// The router has given up too. With the record, its next request goes to the owner directly.
			a.from.Send(newHint(key, record))
		}
		if response.GetRecord() != nil {
			router.engine.UpdateForwardingPointer(key, response.Record)
			router.learnRecord(key, response.Record)
		} else if a.isInDoubt && !isOwnersRefusal(response.GetError()) && response.GetFenceCount() == 0 {
			// The owner has failed or has no better record, so a replica here may be elected. An attempt
			// that has raised the fence returns to its router instead, which needs the new count.
			a.dispatchRequest()
			return
		}
		if response.Record.GetConfiguration().GetDeleted() {
			record = response.Record // It may be older, if it belongs to another group.
		}
		a.relayResponse(response, location.Newest(record, response.Record))
	}).ExtendWhileProgressing(a.extension)
}

// assertProgress checks I5 on the requests themselves, because their versions are all that the next node knows.
func assertProgress(key string, received, forwarded *wire.Request) {
	receivedVersion, forwardedVersion := location.GetFollowedVersion(received), location.GetFollowedVersion(forwarded)
	isFirstRelay := forwardedVersion == receivedVersion && forwarded.Relayed && !received.Relayed
	if forwarded.ForwardCount <= received.ForwardCount || forwarded.ForwardCount > MaxForwardCount || !isFirstRelay && !forwardedVersion.IsAfter(receivedVersion) {
		panic(fmt.Sprintf("a request for %q violates I5: it arrived at version %v with forward_count %d, and would leave at version %v with %d",
			key, receivedVersion, received.ForwardCount, forwardedVersion, forwarded.ForwardCount))
	}
}

// isOwnersRefusal reports whether a retryable failure shows that the owner works.
func isOwnersRefusal(failure *wire.Error) bool {
	return failure.GetCode() == wire.ErrorCode_ERROR_CODE_OVERLOADED || failure.GetRetryAfterMs() > 0
}

// GetEntrySite returns the site at which a request from a peer entered the fabric.
func GetEntrySite(from *link.Peer, request *wire.Request) string {
	return cmp.Or(request.EntrySite, from.Node().Site)
}

func (a *arrival) sendResponse(response *wire.Response, record *wire.Record) {
	if a.isInDoubt {
		ResolveRetry(a.request, response)
	}
	response.ForwardCount = a.forwardCount
	// Versions do not order two groups of one generation, and the router must see whose tombstone has answered.
	isOtherTombstone := record.GetConfiguration().GetDeleted() && record.Configuration.GroupId != a.request.GroupId
	if isOtherTombstone || location.VersionOf(record).IsAfter(a.getFollowedVersion()) && !a.isRecordUnneeded(response, record) {
		response.Record = record
	}
	if found := response.Location; found != nil && found.Path[0] != a.from.Node().Site {
		found.Path = append([]string{a.from.Node().Site}, found.Path...)
	}
	a.replyToSender(response)
}

// isRecordUnneeded reports whether response confirms the open of a writer that has come straight to this owner, and record
// differs only in its epoch from the one that it followed. If the writer stays, its read gets the record.
func (a *arrival) isRecordUnneeded(response *wire.Response, record *wire.Record) bool {
	version := location.VersionOf(record)
	version.Epoch = a.request.Epoch
	return a.request.GetAppend() != nil && response.Page != nil && a.forwardCount == 0 && version == a.getFollowedVersion()
}
