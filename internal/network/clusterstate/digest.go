package clusterstate

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// maxSurplusCount is the number of changes by which a table may be ahead of a peer's and still prove
	// that it lacks nothing. Each one takes a bit from the digest, so a proof keeps 64 bits.
	maxSurplusCount = 64
	// rowsPerBucket balances the size of a request against the surplus entries in its answer.
	rowsPerBucket = 2
)

// digest is a 128-bit hash of an entry, or the exclusive or of several.
type digest struct{ high, low uint64 }

func hashEntry(entry *wire.ClusterEntry) digest {
	data := binary.AppendUvarint(make([]byte, 0, 128), entry.Version)
	data = binary.AppendUvarint(data, uint64(len(entry.Key)))
	data = append(append(data, entry.Key...), entry.Value...)
	// Release 0.3.0 hashes no more, and never sees an endorsement.
	if revision := entry.Signature.GetRevision(); revision > 0 {
		data = binary.BigEndian.AppendUint64(data, revision)
	}
	sum := sha256.Sum256(data)
	return digest{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

func (d digest) xor(other digest) digest { return digest{d.high ^ other.high, d.low ^ other.low} }

// eliminateLeadingBit adds vector to d if that clears the highest set bit of vector in d.
func (d digest) eliminateLeadingBit(vector digest) digest {
	if sum := d.xor(vector); sum.high < d.high || sum.high == d.high && sum.low < d.low {
		return sum
	}
	return d
}

// coversDigest reports whether this table, merged with entries, lacks nothing of the table that has
// remoteDigest and contains entries.
//
// Equal digests are not enough, because in a large cluster this table often has changes that are still on
// their way to the peer. The digests then differ by the deltas of some subset of the last changes.
// Gaussian elimination over GF(2) decides whether such a subset exists.
func (t *Table) coversDigest(remoteDigest digest, entries []*wire.ClusterEntry) bool {
	difference := remoteDigest.xor(t.digest)
	for _, entry := range entries {
		if r := t.rowsByKey[entry.Key]; r == nil {
			difference = difference.xor(hashEntry(entry))
		} else if isNewer(entry, r.entry) || isNewer(r.entry, entry) {
			difference = difference.xor(hashEntry(entry)).xor(r.hash)
		}
	}
	basis := make([]digest, 0, maxSurplusCount)
	for _, c := range slices.Backward(t.changes) {
		if difference == (digest{}) || len(basis) == maxSurplusCount {
			break
		}
		vector := c.delta
		for _, earlier := range basis {
			vector = vector.eliminateLeadingBit(earlier)
		}
		basis = append(basis, vector)
		difference = difference.eliminateLeadingBit(vector)
	}
	return difference == digest{}
}

// computeBucketDigests divides the rows by the hashes of their keys.
func (t *Table) computeBucketDigests(bucketCount int) []uint64 {
	digests := make([]uint64, bucketCount)
	for _, r := range t.rows {
		digests[r.keyHash%uint64(bucketCount)] ^= r.hash.low
	}
	return digests
}

// listDifferentBuckets returns the entries of the buckets whose digests differ from remoteDigests.
func (t *Table) listDifferentBuckets(remoteDigests []uint64) (entries []*wire.ClusterEntry) {
	digests := t.computeBucketDigests(len(remoteDigests))
	for _, r := range t.rows {
		if index := r.keyHash % uint64(len(digests)); digests[index] != remoteDigests[index] {
			entries = append(entries, r.entry)
		}
	}
	return entries
}
