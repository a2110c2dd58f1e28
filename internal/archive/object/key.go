// Package object defines the keys and the encoding of the archive's objects.
//
// A key is CLUSTER/DOCUMENT!/NAME. A listing of a prefix therefore finds a document or a tenant, and the names alone say
// which objects a read needs, so the archive has no index.
package object

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
)

const (
	// terminator ends a document's directory, so that the prefix of "a" does not cover "a/b".
	terminator = "!"
	// maxSegmentBytes keeps each part of a key below the limit for the name of a file.
	maxSegmentBytes = 200
	clusterIDBytes  = 16
)

var extensions = []string{
	wire.ObjectKind_OBJECT_KIND_SEGMENT: "segment", wire.ObjectKind_OBJECT_KIND_BASE: "base",
	wire.ObjectKind_OBJECT_KIND_VALUES: "values", wire.ObjectKind_OBJECT_KIND_TOMBSTONE: "tombstone",
}

// FormatClusterPrefix returns the start of every key of a cluster.
func FormatClusterPrefix(clusterID uint64) string { return fmt.Sprintf("%016x/", clusterID) }

// MarkerPrefix follows the cluster's prefix in the key of a marker. No document's key has a period there.
const MarkerPrefix = "marker."

// FormatMarkerPrefix returns the key of a marker without the archive's ID, which ends it.
func FormatMarkerPrefix(clusterID uint64, residency string) string {
	return FormatClusterPrefix(clusterID) + MarkerPrefix + residency + "."
}

// ParseMarkerKey returns the residency of the marker at key.
func ParseMarkerKey(key string) (residency string, isMarker bool) {
	rest, hasPrefix := strings.CutPrefix(key, FormatClusterPrefix(ParseClusterID(key))+MarkerPrefix)
	end := strings.LastIndexByte(rest, '.')
	return rest[:max(0, end)], hasPrefix && end >= 0
}

// FormatIDPrefix returns the start of the keys of the documents whose IDs start with idPrefix. It escapes everything
// that a file system or a server might interpret, and capitals, which some file systems do not distinguish.
func FormatIDPrefix(clusterID uint64, idPrefix string) string {
	return FormatClusterPrefix(clusterID) + splitSegments(escapeID(idPrefix))
}

// FormatDocumentPrefix returns the start of the keys of one document.
func FormatDocumentPrefix(clusterID uint64, documentID string) string {
	return FormatClusterPrefix(clusterID) + splitSegments(escapeID(documentID)+terminator) + "/"
}

func escapeID(documentID string) string {
	var escaped []byte
	for _, value := range []byte(documentID) {
		if 'a' <= value && value <= 'z' || '0' <= value && value <= '9' || value == '-' {
			escaped = append(escaped, value)
		} else {
			escaped = fmt.Appendf(escaped, "_%02x", value)
		}
	}
	return string(escaped)
}

func splitSegments(escaped string) string {
	if len(escaped) <= maxSegmentBytes {
		return escaped
	}
	return escaped[:maxSegmentBytes] + "/" + splitSegments(escaped[maxSegmentBytes:])
}

// FormatName returns the last part of a key. Its numbers are in base 36, which keeps the longest key within 1,024 bytes.
func FormatName(name *wire.ObjectName) string {
	var text []byte
	for _, number := range []uint64{
		name.Generation, name.HistoryId, name.FirstIndex, name.LastIndex, uint64(name.TimeMs),
		name.PreviousSeq, name.LastSeq, name.SnapshotSeq, uint64(name.EditTimeMs), name.UploadId,
	} {
		text = append(strconv.AppendUint(text, number, 36), '.')
	}
	return string(text) + extensions[name.Kind]
}

// IsValidKind reports whether FormatName takes name.
func IsValidKind(name *wire.ObjectName) bool {
	return name.Kind >= 0 && int(name.Kind) < len(extensions)
}

func parseName(text string) *wire.ObjectName {
	var numbers [10]uint64
	fields := strings.Split(text, ".")
	kind := slices.Index(extensions, fields[len(fields)-1])
	if len(fields) != len(numbers)+1 || kind < 0 {
		return nil
	}
	for index := range numbers {
		numbers[index], _ = strconv.ParseUint(fields[index], 36, 64) // The comparison below finds any error.
	}
	name := &wire.ObjectName{
		Kind: wire.ObjectKind(kind), Generation: numbers[0], HistoryId: numbers[1], FirstIndex: numbers[2], LastIndex: numbers[3],
		TimeMs: int64(numbers[4]), PreviousSeq: numbers[5], LastSeq: numbers[6], SnapshotSeq: numbers[7], EditTimeMs: int64(numbers[8]), UploadId: numbers[9],
	}
	if FormatName(name) != text || name.FirstIndex > name.LastIndex || name.LastIndex > math.MaxInt64 || name.PreviousSeq > name.LastSeq {
		return nil
	}
	return name
}

// ParseClusterID returns the cluster of key, or 0 if it has none.
func ParseClusterID(key string) uint64 {
	clusterID, _ := strconv.ParseUint(key[:min(len(key), clusterIDBytes)], 16, 64) // The comparison below finds any error.
	if !strings.HasPrefix(key, FormatClusterPrefix(clusterID)) {
		return 0
	}
	return clusterID
}

// ParseKey returns a nil name for a key that the archive has not written.
func ParseKey(key string) (documentID string, name *wire.ObjectName) {
	clusterID := ParseClusterID(key)
	prefix, text, isTerminated := strings.Cut(key, terminator+"/")
	if clusterID == 0 || !isTerminated {
		return "", nil
	}
	escaped := strings.ReplaceAll(prefix[clusterIDBytes:], "/", "")
	documentID, _ = url.PathUnescape(strings.ReplaceAll(escaped, "_", "%")) // The comparison below finds any error.
	if FormatDocumentPrefix(clusterID, documentID)+text != key {
		return "", nil
	}
	return documentID, parseName(text)
}

// NewTombstoneName returns the name for the configuration of a deleted document. It has a time only if that has a wire.Deletion.
func NewTombstoneName(configuration *wire.Configuration) *wire.ObjectName {
	deletion := configuration.Deletion
	return &wire.ObjectName{
		Kind: wire.ObjectKind_OBJECT_KIND_TOMBSTONE, Generation: configuration.Generation, HistoryId: cmp.Or(deletion.GetHistoryId(), location.GetHistoryID(configuration)),
		TimeMs: deletion.GetTimeMs(), LastIndex: deletion.GetChangedIndex(), LastSeq: deletion.GetSeq(),
	}
}
