package catalog

import (
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// Claim lets its holder change a closed replica over several turns without loading it. It blocks nothing: any other write,
// a load or a deletion of the replica revokes it, and the holder then stops. So does an answer to a peer's survey or fingerprint,
// after which no step may rest on a message that arrived earlier (rule 9 of docs/internals/consensus.md).
type Claim struct {
	// State equals the stored state while the claim is valid, except between a change by the holder and its WriteClaimed.
	State *wire.ReplicaState
	// Hash is that of the replica's fingerprint when it was claimed.
	Hash      uint64
	IsRevoked bool
	// stored is empty unless it is a newer stored form of the state than the entry's data. A claim has several writes, and seldom a reader.
	stored []byte
}

// ClaimState returns a claim on the replica of key. It returns nil unless that is closed, has a fingerprint, has recovered and is unclaimed.
func (c *Catalog) ClaimState(key string) *Claim {
	found := c.entries.findEntry(key)
	if found == nil || found.hash == 0 || found.hasFlag(flagPinned|flagRecovering) || c.IsClaimed(key) {
		return nil
	}
	state := found.state
	if found.state = nil; state == nil {
		state = c.decodeEntry(found)
	}
	claim := c.ClaimCreated(key, state)
	claim.Hash = found.hash
	return claim
}

// ClaimCreated returns a claim on the replica that CreateState has just added with state.
func (c *Catalog) ClaimCreated(key string, state *wire.ReplicaState) *Claim {
	claim := &Claim{State: state}
	if c.claims == nil {
		c.claims = map[string]*Claim{}
	}
	c.claims[key] = claim
	return claim
}

// IsClaimed reports whether the replica of key has a valid claim.
func (c *Catalog) IsClaimed(key string) bool { return c.claims[key] != nil }

// WriteClaimed stores the state of the valid claim on key.
func (c *Catalog) WriteClaimed(key string, claim *Claim) {
	claim.stored = disk.AppendEncoded(claim.stored[:0], claim.State)
	written := c.entries.findEntry(key)
	written.state = nil
	c.writeEncoded(written, key, claim.State, claim.stored)
}

// updateData brings the data of the entry of key up to date with the writes of claim, which may be nil.
func (c *Catalog) updateData(key string, claim *Claim) {
	if claim != nil && len(claim.stored) > 0 {
		c.setEntry(key, claim.stored)
		claim.stored = claim.stored[:0]
	}
}

// getCompactState returns the compact form of the stored state of e.
func (c *Catalog) getCompactState(e *entry) string {
	c.updateData(e.getKey(), c.claims[e.getKey()])
	return e.data[e.keyLength:]
}

// RevokeClaim ends the claim on the replica of key, if there is one.
func (c *Catalog) RevokeClaim(key string) {
	if claim := c.claims[key]; claim != nil {
		c.updateData(key, claim)
		claim.IsRevoked = true
		if delete(c.claims, key); len(c.claims) == 0 {
			c.claims = nil
		}
	}
}
