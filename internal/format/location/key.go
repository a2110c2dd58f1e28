// Package location defines group keys, their ring positions, and location records.
package location

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	shardBits = 10
	// ShardCount is the number of home shards.
	ShardCount = 1 << shardBits
	// ShardVoterCount is the number of voters of a home shard.
	ShardVoterCount = 5
	// MinShardVoterCount replaces it in a cluster with fewer failure domains.
	MinShardVoterCount = MinVoterCount
	// MinVoterCount is the size of the smallest group that survives the loss of a failure domain.
	MinVoterCount = 3

	documentPrefix = "d"
	shardPrefix    = "s"
)

// DocumentKey returns the key of a document's split.
func DocumentKey(documentID string) string { return documentPrefix + documentID }

// DocumentID returns the document that a split's key names.
func DocumentID(key string) string { return key[len(documentPrefix):] }

// ShardKey returns the key of the home shard with the given index.
func ShardKey(index int) string { return shardPrefix + strconv.Itoa(index) }

// IsShardKey reports whether key names a home shard.
func IsShardKey(key string) bool { return key != "" && key[0] == shardPrefix[0] }

// IsValidKey reports whether key is that of a document or of one of the ShardCount home shards.
func IsValidKey(key string) bool {
	documentID, isDocument := strings.CutPrefix(key, documentPrefix)
	return isDocument && documentID != "" || key == HomeShardKey(key)
}

// HomeShardKey returns the key of the home shard that covers key. A shard covers its own key.
func HomeShardKey(key string) string { return ShardKey(HomeShardIndex(key)) }

// HomeShardIndex returns the index of the home shard that covers key.
func HomeShardIndex(key string) int { return int(Position(key) >> (64 - shardBits)) }

// Position returns the position of key on the ring, which also selects its node within a site.
// A home shard is in the middle of the range that it covers.
func Position(key string) uint64 {
	if !IsShardKey(key) {
		return xxhash.Sum64String(key)
	}
	index, _ := strconv.ParseUint(key[len(shardPrefix):], 10, 64)
	return (2*index + 1) << (63 - shardBits)
}
