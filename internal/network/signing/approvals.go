package signing

import (
	"errors"
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
)

// MissingError refuses a command until an operator has signed Entries for the cluster with ClusterID, and has repeated it with them.
type MissingError struct {
	ClusterID uint64
	Entries   []*wire.ClusterEntry
}

func (e *MissingError) Error() string {
	return "the command needs a signature by the key of the cluster's certificate authority: run it with the bivane command of this release, where ca.key is"
}

// AddApprovals makes the entries that an operator has signed available to Approve, until release. It verifies the orders among them.
func (g *Guard) AddApprovals(entries []*wire.ClusterEntry) (release func(), err error) {
	for index, entry := range entries {
		// An endorsement has thousands of boots, which no node verifies. The first entry shows whether the key is right.
		if kind, _ := findWriter(entry.Key); (index == 0 || kind != namedNodeAfterJoin) && !g.IsSignedByOperator(entry) {
			return nil, fmt.Errorf("no authority in the ca_file of node %q has made the command's signature", g.env.Self.Name)
		}
	}
	for _, entry := range entries {
		g.approvals[entry.Key] = entry
	}
	return func() {
		for _, entry := range entries {
			if g.approvals[entry.Key] == entry {
				delete(g.approvals, entry.Key)
			}
		}
	}, nil
}

// Approve returns entries with an operator's signatures, or a *MissingError.
func (g *Guard) Approve(entries ...*wire.ClusterEntry) (signed []*wire.ClusterEntry, err error) {
	for _, entry := range entries {
		approval := g.approvals[entry.Key]
		if approval == nil || string(formatMessage(0, approval)) != string(formatMessage(0, entry)) {
			approval = SignEntry(g.getClusterID(), entry, g.env.Signer.SignAsOperator)
		}
		if approval == nil {
			return nil, &MissingError{g.getClusterID(), entries}
		}
		signed = append(signed, approval)
	}
	return signed, nil
}

// ApproveOrder is Approve for one entry. It returns nil in a cluster that is not finalized, where no node would check a signature.
func (g *Guard) ApproveOrder(entry *wire.ClusterEntry) (*wire.ClusterEntry, error) {
	if g.getClusterID() == 0 {
		return nil, errors.New("this node belongs to no cluster yet: repeat the command, or run it at another node")
	}
	// A node that lacks the proposal is still joining, and does not know the cluster's version.
	if !g.env.ClusterVersion.IsFinalized() && g.state.GetEntry(FormatProposalKey(g.getClusterID())) != nil {
		return nil, nil
	}
	signed, err := g.Approve(entry)
	if err != nil {
		return nil, err
	}
	return signed[0], nil
}

// ListEndorsements returns what an operator must sign so that a node which trusts only that operator's authority accepts the whole
// cluster state. That is needed for the entries of release 0.3.0, and for those of an authority that is being replaced.
func (g *Guard) ListEndorsements() (unsigned []*wire.ClusterEntry) {
	for _, entry := range g.state.ListEntries("") {
		switch kind, name := findWriter(entry.Key); kind {
		case anyNode:
		case anyNodeAfterOrder:
			if order := g.state.GetEntry(RevivalOrderPrefix + name); entry.Key == "revival/"+name && (order == nil || order.Version < entry.Version) {
				unsigned = append(unsigned, &wire.ClusterEntry{Key: RevivalOrderPrefix + name, Version: entry.Version})
			}
		default:
			// The case above replaces an order that is older than its revival.
			if entry.Key != RevivalOrderPrefix+name || g.state.GetEntry("revival/"+name).GetVersion() <= entry.Version {
				unsigned = append(unsigned, replaceSignature(entry, &wire.Signature{Revision: entry.Signature.GetRevision() + 1}))
			}
		}
	}
	return unsigned
}
