// Package revocation spreads the revocations of access tokens to every node, and deletes each when the tokens that
// it refuses have expired. journal/decisions/token-revocation.md compares this with other designs.
package revocation

import (
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
	"github.com/bivane/fabric/internal/security/auth"
)

const (
	// MaxCount is the number of unexpired revocations at which a node refuses a new one. Nodes may accept some at
	// the same time, so a table holds up to twice as many.
	MaxCount = 50_000
	// floodDelay lets the revocations of a burst share frames. It adds to each hop.
	floodDelay = 50 * time.Millisecond
	// repairInterval bounds how long a new connection to a gossip peer waits. The others then send nothing.
	repairInterval = time.Second
	// expiryStep makes all nodes delete the same entries at about the same time, so that their digests stay equal. An entry
	// also outlives its tokens by at least this, which covers the leeway of tokens and the skew of clocks.
	expiryStep = 10 * time.Minute
	// maxClockLead bounds how long after its own lockout a stolen node can make others refuse a subject.
	maxClockLead = 10 * time.Minute
	// answerDelay follows the start of a revocation's second. A token that is issued after the answer then has a later "iat", and
	// this node has ended the subject's sessions.
	answerDelay = 1200 * time.Millisecond
	// copyCount sites are asked to store a new revocation, and the first answer is enough.
	copyCount   = 3
	copyTimeout = 3 * time.Second
)

// Observer learns of each change. It runs on the event loop.
type Observer interface {
	AddRevocation(subject, prefix string, revokedAt int64)
	RemoveRevocation(subject, prefix string)
}

// Registry holds a node's revocations.
type Registry struct {
	env      *host.Environment
	links    *link.Manager
	overlay  *overlay.Overlay
	table    *clusterstate.Table
	observer Observer
	timer    *host.Timer
	// countsByTenant sums to the entries of table.
	countsByTenant map[uint32]int
	// times has the same entries.
	times auth.RevocationTimes
	// bootTime is the time on which the sites agree, at the start of env.Clock. It is zero until SetTime.
	bootTime time.Time
	// Entries before the Unix time horizon have expired.
	horizon int64
}

// NewRegistry loads the stored revocations, and passes them to observer. That is nil at a node without token keys.
func NewRegistry(env *host.Environment, links *link.Manager, ring *overlay.Overlay, observer Observer) *Registry {
	r := &Registry{env: env, links: links, overlay: ring, table: links.Revocations(), observer: observer, countsByTenant: map[uint32]int{}}
	r.times = auth.RevocationTimes{}
	r.timer = env.Clock.NewTimer(r.floodEntries)
	r.table.Supersedes, links.OnRevocations = r.admitEntry, r.handleChanges
	stored := r.table.ListEntries("")
	for _, entry := range stored {
		r.adjustCount(entry, 1)
	}
	r.handleChanges(stored)
	return r
}

// SetTime takes the time on which the sites agree, and deletes the revocations that are older than maxTokenLifetime.
// The node's own clock must not decide that, because one that is ahead would let revoked tokens in again.
func (r *Registry) SetTime(now time.Time, maxTokenLifetime time.Duration) {
	r.bootTime = now.Add(-r.env.Clock.Now())
	horizon := now.Add(-maxTokenLifetime - expiryStep).Truncate(expiryStep).Unix()
	if horizon == r.horizon {
		return
	}
	r.horizon = horizon
	for _, entry := range r.table.DeleteEntries(r.isOutOfRange) {
		if revocation := r.adjustCount(entry, -1); r.observer != nil {
			r.observer.RemoveRevocation(revocation.Subject, revocation.Prefix)
		}
	}
}

func (r *Registry) getTime() time.Time { return r.bootTime.Add(r.env.Clock.Now()) }

func (r *Registry) isOutOfRange(entry *wire.ClusterEntry) bool {
	return !r.bootTime.IsZero() && (int64(entry.Version) < r.horizon || int64(entry.Version) > r.getTime().Add(maxClockLead).Unix())
}

// admitEntry is the table's Supersedes.
func (r *Registry) admitEntry(entry, known *wire.ClusterEntry) bool {
	if _, isValid := decodeEntry(entry); !isValid || r.isOutOfRange(entry) || clusterstate.CompareEntries(entry, known) <= 0 ||
		known == nil && r.table.CountEntries() >= 2*MaxCount {
		return false
	}
	if known != nil {
		r.adjustCount(known, -1)
	}
	r.adjustCount(entry, 1)
	return true
}

func (r *Registry) adjustCount(entry *wire.ClusterEntry, delta int) Revocation {
	revocation, _ := decodeEntry(entry)
	if r.countsByTenant[revocation.tenant] += delta; r.countsByTenant[revocation.tenant] == 0 {
		delete(r.countsByTenant, revocation.tenant)
	}
	if delta > 0 {
		r.times.Add(revocation.Subject, revocation.Prefix, revocation.RevokedAt)
	} else {
		r.times.Remove(revocation.Subject, revocation.Prefix)
	}
	return revocation
}

// CheckRequest is the owner's check, for a gateway that was cut off or paused and lacks a revocation. The refusal is retryable, because
// an earlier attempt may be stored. The gateway gives the final one when it has the revocation.
func (r *Registry) CheckRequest(documentID string, request *wire.Request) *wire.Error {
	subject, issuedAt := request.Token.GetSubject(), request.Token.GetIssuedAt()
	if edits := request.GetAppend(); edits != nil {
		subject, issuedAt = edits.Subject, edits.TokenIssuedAt
	}
	if issuedAt == 0 || !r.times.IsRevoked(subject, issuedAt, auth.Scope{ID: documentID}) {
		return nil
	}
	return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the owner of the document has a revocation of the token of subject %q", subject)
}

func (r *Registry) handleChanges(changed []*wire.ClusterEntry) {
	for _, entry := range changed {
		if revocation, _ := decodeEntry(entry); r.observer != nil {
			r.observer.AddRevocation(revocation.Subject, revocation.Prefix, revocation.RevokedAt)
		}
		r.timer.RunWithin(floodDelay)
	}
}

func (r *Registry) floodEntries() {
	if r.table.CountEntries() == 0 {
		return
	}
	r.timer.Reset(repairInterval)
	for _, peer := range r.overlay.GossipPeers() {
		peer.SendRevocations()
	}
}

// Revoke refuses, under prefix, the tokens that request.Subject has been issued so far. It succeeds when nodes in two failure domains
// have stored that. tenant is the requester's. It may hold as many revocations as remain free, so it cannot exclude another.
func (r *Registry) Revoke(request *wire.Revoke, prefix string, tenant uint32, done func(*wire.Error)) {
	entry := Revocation{request.Subject, prefix, r.getTime().Unix(), tenant}.encodeEntry()
	if refusal := r.checkRevocation(entry, tenant); refusal != nil {
		r.env.Clock.Schedule(0, func() { done(refusal) })
		return
	}
	auth.LogAction(r.env.Logger, "revoke-tokens", request.Requester, request.Subject, "prefix", prefix)
	r.table.MergeEntries(entry)
	answerAt := time.Unix(int64(entry.Version), 0).Add(answerDelay)
	r.table.RunWhenDurable(func() {
		r.storeCopy(entry, func(failure *wire.Error) {
			r.env.Clock.AfterFunc(max(0, answerAt.Sub(r.getTime())), func() { done(failure) })
		})
	})
}

func (r *Registry) checkRevocation(entry *wire.ClusterEntry, tenant uint32) *wire.Error {
	switch err := r.env.ClusterVersion.CheckFeature("a revocation"); {
	case r.observer == nil:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "this node has no token_key_files, so its clients have no subjects to revoke")
	case r.bootTime.IsZero():
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no other site has confirmed this node's clock yet")
	case err != nil:
		return wire.NewError(wire.ErrorCode_ERROR_CODE_UPGRADE_PENDING, "%v", err)
	case r.table.GetEntry(entry.Key) == nil && r.countsByTenant[tenant] >= MaxCount-r.table.CountEntries():
		return wire.NewError(wire.ErrorCode_ERROR_CODE_TOO_MANY_REVOCATIONS,
			"the token's tenant has %d unexpired revocations, and the cluster has %d of at most %d", r.countsByTenant[tenant], r.table.CountEntries(), MaxCount)
	default:
		return nil
	}
}

// storeCopy calls done when a node in another failure domain has stored entry, or when all that were asked have failed.
func (r *Registry) storeCopy(entry *wire.ClusterEntry, done func(*wire.Error)) {
	var peers []*link.Peer
	for _, site := range r.overlay.NearestSites() {
		peer := r.overlay.CounterpartPeer(site)
		if len(peers) < copyCount && site.FailureDomain() != r.env.Self.FailureDomain && peer != nil && !peer.IsSuspected() {
			peers = append(peers, peer)
		}
	}
	isStored := false
	host.RunForEach(peers, func(peer *link.Peer, finish func()) {
		peer.Call(&wire.Message{Body: &wire.Message_Revocation{Revocation: entry}}, copyTimeout, func(_ *wire.Message, err error) {
			if err == nil && !isStored {
				isStored = true
				done(nil)
			}
			finish()
		})
	}, func() {
		if !isStored {
			done(wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "only this node has stored the revocation, because no other failure domain has answered"))
		}
	})
}

// HandleCopy answers a call of storeCopy. It leaves the call unanswered if the table refuses the entry.
func (r *Registry) HandleCopy(from *link.Peer, message *wire.Message) {
	entry := message.GetRevocation()
	if r.table.MergeEntries(entry); clusterstate.CompareEntries(r.table.GetEntry(entry.Key), entry) >= 0 {
		r.table.RunWhenDurable(func() { from.Reply(message, wire.NewOutcome(nil)) })
	}
}
