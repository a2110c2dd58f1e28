// Package maintenance runs, inside a node, the steps of the backup, restore, revive and salvage commands.
package maintenance

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/directory"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/membership"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/placement"
	"github.com/bivane/fabric/internal/serving/cache"
	"github.com/bivane/fabric/internal/serving/routing"
)

const (
	callTimeout = 5 * time.Second
	// pollInterval separates the attempts of a lookup or request that is repeated until a deadline.
	pollInterval = 250 * time.Millisecond
	// These estimate the CPU time of a request for a closed or a new document, at a node that is also its owner.
	requestCost      = 500 * time.Microsecond
	readCostPerByte  = 5 * time.Nanosecond
	writeCostPerByte = 20 * time.Nanosecond
	// maxRequestCost keeps the pause of a busy node after one large part below the command's timeout.
	maxRequestCost = time.Second
	// maxRelayedPartBytes is the size above which a part of a restore does not pass through its entry site.
	maxRelayedPartBytes = 16 << 10
)

// Executor runs maintenance calls on the event loop.
type Executor struct {
	Env        *host.Environment
	Links      *link.Manager
	Overlay    *overlay.Overlay
	Membership *membership.Membership
	Engine     *replication.Engine
	Router     *routing.Router
	Cache      *cache.Cache
	Directory  *directory.Directory
	Placer     *placement.Placer

	reregistration reregistration
	servicePolls   servicePolls
}

// Execute runs call at the pace of background work, and calls done exactly once.
func (e *Executor) Execute(call *wire.MaintenanceCall, done func(*wire.MaintenanceResult)) {
	if call.GetRequest() == nil {
		e.runCall(call, done)
		return
	}
	e.Env.Admission.Defer(admission.Background, min(maxRequestCost, requestCost+writeCostPerByte*time.Duration(call.SizeVT())), func() {
		e.runCall(call, func(result *wire.MaintenanceResult) {
			e.Env.Admission.Defer(admission.Background, readCostPerByte*time.Duration(result.SizeVT()), func() { done(result) })
		})
	})
}

func (e *Executor) runCall(call *wire.MaintenanceCall, done func(*wire.MaintenanceResult)) {
	respond := func(response *wire.Response) { done(&wire.MaintenanceResult{Response: response}) }
	if err := validateCall(call); err != nil {
		respond(wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "%v", err))
		return
	}
	switch refusal := document.CheckFirstPart(call.GetRequest().GetRestore()); {
	case refusal != nil:
		respond(&wire.Response{Error: refusal})
	case call.GetRequest().GetResidency() != nil && !e.Env.ClusterVersion.IsFinalized():
		respond(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, "%v", e.Env.ClusterVersion.CheckFeature("residency")))
	case call.GetGetClusterId():
		done(&wire.MaintenanceResult{ClusterId: e.Membership.ClusterID()})
	case call.GetListSites():
		e.listSites(version.Cluster(call.MaxClusterVersion), done)
	case call.GetSalvage() != nil:
		e.relaySalvage(call.Key, call.GetSalvage(), func(result *wire.SalvageResult) { done(&wire.MaintenanceResult{Salvage: result}) })
	case call.GetInspection() != nil:
		e.inspectGroup(call.Key, call.GetInspection(), func(diagnosis *wire.Diagnosis) {
			done(&wire.MaintenanceResult{Diagnosis: diagnosis})
		})
	case call.GetRequest().GetRead() != nil:
		e.Cache.ReadForBackup(call.Key, call.GetRequest(), respond)
	case call.EntrySite == "" || call.EntrySite == e.Env.Self.Site && e.isRouter(call.Key):
		e.submitAtOwner(call, respond)
	case call.GetRequest().GetRestore().SizeVT() > maxRelayedPartBytes:
		e.submitLargePart(call, respond)
	default:
		e.submitAtSite(call, respond)
	}
}

func (e *Executor) isRouter(key string) bool {
	peer := e.Overlay.RouterPeer(location.Position(key))
	return peer != nil && peer.IsSelf()
}

func (e *Executor) submitAtOwner(call *wire.MaintenanceCall, done func(*wire.Response)) {
	e.Router.Submit(call.Key, call.GetRequest(), func(response *wire.Response, _ *link.Peer) { done(response) })
}

// submitLargePart uses the entry site only to create the document. If this node is the owner, the part
// would otherwise come back, and wait for ever for the memory that its own call holds.
func (e *Executor) submitLargePart(call *wire.MaintenanceCall, done func(*wire.Response)) {
	if call.GetRequest().GetRestore().PartIndex > 0 {
		e.submitAtOwner(call, done)
		return
	}
	// A restore without parts creates a missing document, and its owner then refuses it.
	creation := &wire.MaintenanceCall_Request{
		Request: &wire.Request{Residency: call.GetRequest().Residency, Operation: &wire.Request_Restore{Restore: &wire.Restore{}}},
	}
	e.submitAtSite(&wire.MaintenanceCall{Key: call.Key, EntrySite: call.EntrySite, Operation: creation}, func(response *wire.Response) {
		if response.Error.IsRetryable() {
			done(response)
		} else {
			e.submitAtOwner(call, done)
		}
	})
}

func validateCall(call *wire.MaintenanceCall) error {
	switch inspection := call.GetInspection(); {
	case call.GetListSites() || call.GetGetClusterId() || call.GetSalvage() != nil:
		return nil
	case !location.IsValidKey(call.Key):
		return fmt.Errorf("key %.64q names no document and no home shard", call.Key)
	case len(call.Key) > math.MaxUint16:
		return fmt.Errorf("the key has %d bytes, and no stored key has more than %d", len(call.Key), math.MaxUint16)
	case (call.GetRequest().GetRestore() != nil || call.GetRequest().GetRead().GetCreate()) && !isValidNewKey(call.Key):
		return fmt.Errorf("key %.64q names no valid document ID, so the call cannot create it", call.Key)
	case inspection == nil && !isAllowed(call.GetRequest()):
		return errors.New("the call is not a maintenance operation")
	case inspection.GetRecord() != nil && !hasMemberNodes(inspection.Record):
		return errors.New("the inspection's record has no members, or a member without a node")
	default:
		return nil
	}
}

// isValidNewKey is stricter than the check of other calls, which can read and delete what earlier releases have accepted.
func isValidNewKey(key string) bool {
	return !location.IsShardKey(key) && protocol.ValidateDocumentID(location.DocumentID(key)) == nil
}

func hasMemberNodes(record *wire.Record) bool {
	members := record.Configuration.GetMembers()
	return len(members) > 0 && !slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Node.GetName() == "" })
}

func isAllowed(request *wire.Request) bool {
	switch request.GetOperation().(type) {
	case *wire.Request_ShardList, *wire.Request_Restore, *wire.Request_Delete, *wire.Request_Read, *wire.Request_HistoryRead:
		return request.GetRead().GetSubscribe() == nil
	default:
		return false
	}
}

func (e *Executor) listSites(callerVersion version.Cluster, done func(*wire.MaintenanceResult)) {
	e.Overlay.CrawlSites(func(sites, _ []*overlay.Site) {
		result := &wire.MaintenanceResult{WireVersion: link.WireVersion, ClusterId: e.Membership.ClusterID()}
		if e.Env.ClusterVersion.GetCluster() > max(callerVersion, version.Cluster5) {
			// The caller would drop the fields that it does not know. Every release checks this one before a backup or a restore.
			result.WireVersion = math.MaxUint32
		}
		for _, site := range sites {
			if site.CanHost(overlay.Constraints{}) {
				urls := &wire.SiteAdminUrls{Site: site.Name()}
				for _, node := range site.Nodes() {
					urls.Urls = append(urls.Urls, node.AdminURL)
				}
				result.Sites, result.SiteAdminUrls = append(result.Sites, site.Name()), append(result.SiteAdminUrls, urls)
			}
		}
		e.awaitReregistration(func(err error) {
			if err != nil {
				result.ListingGap = err.Error()
			}
			done(result)
		})
	})
}

// submitAtSite has another site route the request, so that a document that it creates is owned there.
// If that site does not answer, this node routes the request, which is safe to repeat.
func (e *Executor) submitAtSite(call *wire.MaintenanceCall, done func(*wire.Response)) {
	e.Overlay.ResolveSite(call.EntrySite, func(site *overlay.Site, err error) {
		if err != nil {
			e.submitAtOwner(call, done)
			return
		}
		peer := e.Overlay.RangePeer(site, location.Position(call.Key))
		if peer == nil {
			e.submitAtOwner(call, done)
			return
		}
		request := &wire.Request{FromGateway: true, Operation: call.GetRequest().Operation, Residency: call.GetRequest().Residency}
		message := wire.NewRequestMessage(call.Key, request)
		peer.Call(message, 2*routing.GetTimeout(request.SizeVT()), func(reply *wire.Message, err error) {
			if err != nil {
				e.submitAtOwner(call, done)
			} else {
				done(reply.GetResponse())
			}
		})
	})
}
