package signing

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/clusterstate"
)

const warningInterval = 10 * time.Second

// Guard signs the entries that a node writes, and checks those that it receives. It implements clusterstate.Guard.
type Guard struct {
	env          *host.Environment
	state        *clusterstate.Table
	getClusterID func() uint64
	// approvals has the entries that an operator has signed for the commands in progress, by key.
	approvals     map[string]*wire.ClusterEntry
	nextWarningAt time.Duration
}

// NewGuard returns the guard of state, and installs it. getClusterID returns 0 while the node has no cluster.
func NewGuard(env *host.Environment, state *clusterstate.Table, getClusterID func() uint64) *Guard {
	g := &Guard{env: env, state: state, getClusterID: getClusterID, approvals: map[string]*wire.ClusterEntry{}}
	state.Guard = g
	// Release 0.3.0 signed nothing, and a finalization has not endorsed what an absent node wrote about itself.
	state.SignStoredEntries(func(entry *wire.ClusterEntry) bool {
		kind, name := findWriter(entry.Key)
		return kind == namedNode && name == env.Self.Name
	})
	return g
}

// SignEntry implements clusterstate.Guard.
func (g *Guard) SignEntry(entry *wire.ClusterEntry) *wire.ClusterEntry {
	self := g.env.Self
	switch kind, name := findWriter(entry.Key); {
	case entry.Signature != nil:
	case kind == namedNodeAfterJoin && name != self.Name:
		// It comes from the hello of release 0.3.0.
	case kind == namedNodeAfterJoin && entry.Version == 1:
	case (kind == namedNode || kind == namedNodeAfterJoin) && name == self.Name, kind == namedSiteAfterFirst && name == self.Site:
		return SignEntry(0, entry, g.env.Signer.SignAsNode)
	case (kind == namedNode || kind == operator) && g.getClusterID() != 0:
		if signed := SignEntry(g.getClusterID(), entry, g.env.Signer.SignAsOperator); signed != nil {
			return signed
		}
	}
	return entry
}

// AdmitEntries implements clusterstate.Guard.
//
// A node that ignored a removal, and still handled its sender's messages, could undo what the removal fences. So an entry without its
// signature is an error, which ends the connection. Only the kinds that a joining node does not check are ignored instead,
// because an honest node may have received a forged one.
func (g *Guard) AdmitEntries(entries []*wire.ClusterEntry) ([]*wire.ClusterEntry, error) {
	clusterID := g.getClusterID()
	versionKey := FormatVersionKey(clusterID)
	isEnforced := g.env.ClusterVersion.IsFinalized() || slices.ContainsFunc(entries, func(entry *wire.ClusterEntry) bool { return entry.Key == versionKey })
	admitted := entries[:0:0]
	for _, entry := range entries {
		kind, _ := findWriter(entry.Key)
		switch {
		case !isWellFormed(entry):
			return nil, fmt.Errorf("the entry %.100q of the cluster state is malformed", entry.Key)
		case !isEnforced || g.isAuthorized(entry, entries):
			admitted = append(admitted, entry)
		case kind == namedNodeAfterJoin || kind == namedSiteAfterFirst:
			g.warnOfEntry(entry)
		default:
			return nil, fmt.Errorf("node %q cannot verify the entry %.100q of the cluster state: if an operator has caused it, "+
				"run `bivane cert endorse` at a node that has it, and otherwise revoke the certificate of its sender", g.env.Self.Name, entry.Key)
		}
	}
	return admitted, nil
}

func (g *Guard) warnOfEntry(entry *wire.ClusterEntry) {
	if now := g.env.Clock.Now(); now >= g.nextWarningAt {
		g.nextWarningAt = now + warningInterval
		g.env.Logger.Warn("ignored an entry of the cluster state that has no valid signature of its node; after a change of the authority, run `bivane cert endorse`", "key", fmt.Sprintf("%.100s", entry.Key))
	}
}

// isAuthorized reports whether entry has the signature that it needs. It has arrived with batch.
func (g *Guard) isAuthorized(entry *wire.ClusterEntry, batch []*wire.ClusterEntry) bool {
	kind, name := findWriter(entry.Key)
	known, clusterID := g.state.GetEntry(entry.Key), g.getClusterID()
	isJoining := g.state.GetEntry(FormatProposalKey(clusterID)) == nil
	switch {
	case kind == anyNode:
		return true
	case kind == anyNodeAfterOrder:
		// The caller checks the orders in batch too.
		return slices.ContainsFunc(append(slices.Clip(batch), g.state.GetEntry(RevivalOrderPrefix+name)), func(order *wire.ClusterEntry) bool {
			return order.GetKey() == RevivalOrderPrefix+name && order.Version >= entry.Version
		})
	case kind == namedNodeAfterJoin && known == nil && (isJoining || entry.Version == 1):
		return true
	case kind == namedNodeAfterJoin && entry.Version == 1 && entry.Key == bootPrefix+name && getBootSite(entry) == getBootSite(known):
		// These are the first boots of two disks. A forged one makes the node start again, after which its boot is signed.
		return true
	case kind == namedNodeAfterJoin && clusterstate.CompareEntries(entry, known) == 0:
		return true // An endorsement changes no content.
	case kind == namedSiteAfterFirst && (known.GetVersion() == 0 || string(known.Value) == string(entry.Value)):
		return true
	case entry.Key == FormatVersionKey(clusterID) && known == nil && isJoining:
		// A new cluster is finalized from the start, without an operator. Its version arrives with its proposal.
		return true
	case kind == operator && entry.Key == VersionPrefix+name && entry.Key != FormatVersionKey(clusterID):
		return true // It is left from another attempt to create the cluster.
	case len(entry.Signature.GetCertificates()) == 0:
		return g.IsSignedByOperator(entry)
	}
	site, node, isValid := g.env.Signer.Verify(formatMessage(0, entry), entry.Signature)
	return isValid && kind != operator && (kind == namedSiteAfterFirst && site == name || kind != namedSiteAfterFirst && node == name)
}

// ConfirmsExclusion reports whether entry, with which a peer has refused this node, is genuine and applies to it. The node then
// sends its clients away, so one stolen peer could otherwise stop all that dial it.
func (g *Guard) ConfirmsExclusion(entry *wire.ClusterEntry) bool {
	self, applies := g.env.Self, false
	switch entry.Key {
	case RemovalPrefix + FormatTarget(self.Site, ""), RemovalPrefix + FormatTarget("", self.Name):
		applies = true
	case RevocationPrefix + self.Name:
		applies = IsRevoked(g.env.Signer.GetCertificate(), entry)
	case "domain/" + self.Site:
		applies = string(entry.Value) != self.FailureDomain
	case FormatVersionKey(g.getClusterID()):
		applies = entry.Version > uint64(g.env.GetMaxClusterVersion())
	}
	// An older entry shows that the peer is out of date.
	order := clusterstate.CompareEntries(entry, g.state.GetEntry(entry.Key))
	return applies && (order == 0 || order > 0 && (!g.env.ClusterVersion.IsFinalized() || g.isAuthorized(entry, nil)))
}

// IsSignedByOperator reports whether an authority that this node trusts has signed entry, which may be nil, for this cluster.
func (g *Guard) IsSignedByOperator(entry *wire.ClusterEntry) bool {
	if entry.GetSignature() == nil || len(entry.Signature.Certificates) > 0 {
		return false
	}
	_, _, isValid := g.env.Signer.Verify(formatMessage(g.getClusterID(), entry), entry.Signature)
	return isValid
}
