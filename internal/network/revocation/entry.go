package revocation

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
)

const tenantBytes = 4

// Revocation refuses the tokens of Subject that were issued up to the Unix time RevokedAt, under Prefix.
type Revocation struct {
	Subject, Prefix string
	RevokedAt       int64
	// tenant is that of the token that has requested the revocation.
	tenant uint32
}

// encodeEntry returns an entry that replaces the earlier ones for the same subject and prefix. The key starts with the
// length of the subject, because both may hold any character.
func (r Revocation) encodeEntry() *wire.ClusterEntry {
	return &wire.ClusterEntry{
		Key: strconv.Itoa(len(r.Subject)) + ":" + r.Subject + r.Prefix, Version: uint64(r.RevokedAt), Value: binary.BigEndian.AppendUint32(nil, r.tenant),
	}
}

func decodeEntry(entry *wire.ClusterEntry) (_ Revocation, isValid bool) {
	length, names, _ := strings.Cut(entry.Key, ":")
	subjectBytes, _ := strconv.Atoi(length)
	if subjectBytes < 1 || strconv.Itoa(subjectBytes) != length || subjectBytes > len(names) || len(names) > 2*protocol.MaxIDBytes ||
		len(entry.Value) != tenantBytes {
		return Revocation{}, false
	}
	return Revocation{names[:subjectBytes], names[subjectBytes:], int64(entry.Version), binary.BigEndian.Uint32(entry.Value)}, true
}
