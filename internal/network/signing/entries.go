// Package signing decides who may write each entry of the cluster state, so that a stolen node cannot make a permanent change
// in the name of another node or of an operator. journal/decisions/stolen-machine.md compares this with other designs.
//
// An order is an entry that only an operator may write. Nodes always sign, and check from the finalization of the cluster version.
package signing

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// The key prefixes of orders. A name follows each.
const (
	// RemovalPrefix is followed by the result of FormatTarget, as is DrainOrderPrefix.
	RemovalPrefix    = "removed-"
	DrainOrderPrefix = "drain-order/"
	// RevocationPrefix is followed by a node's name. The value is the result of EncodeKeptCertificate.
	RevocationPrefix = "revoked/"
	// RevivalOrderPrefix is followed by a group's key. The version is the generation that the revival may start.
	RevivalOrderPrefix = "revival-order/"
	// VersionPrefix is followed by a cluster's ID. Its entry finalizes that cluster.
	VersionPrefix = "version/"
)

// The value of an entry with bootPrefix is a boot ID, a site, a zero byte and an address.
const (
	bootPrefix  = "boot/"
	bootIDBytes = 8
)

// The values of an order with DrainOrderPrefix.
const (
	DrainRequested = "1"
	DrainCancelled = "0"
)

// writer says who may write an entry. An operator may write any.
type writer uint8

const (
	// anyNode is for hints, and for progress that any node may report.
	anyNode writer = iota
	operator
	// namedNode is the node whose name follows the prefix.
	namedNode
	// namedNodeAfterJoin is namedNode for the kinds of which every node has an entry. Forming a cluster of N nodes would otherwise
	// send and verify N × N signatures. So version 1 needs none, and a node does not check the state that it joins with.
	namedNodeAfterJoin
	// namedSiteAfterFirst lets only the nodes of the site whose name follows the prefix change the value.
	namedSiteAfterFirst
	// anyNodeAfterOrder lets any node report on a revival that an operator has ordered.
	anyNodeAfterOrder
)

// writersByPrefix must name each kind of entry that can exclude a node or erase a replica.
var writersByPrefix = []struct {
	prefix string
	writer writer
}{
	{bootPrefix, namedNodeAfterJoin}, {"tokens/", namedNodeAfterJoin}, {"domain/", namedSiteAfterFirst},
	{"drain/", namedNode}, {"replicas/", namedNode}, {"archiver/", namedNode}, {"reregistered/", namedNode},
	{"revival/", anyNodeAfterOrder}, {"revived-record/", anyNodeAfterOrder},
	{RemovalPrefix, operator}, {DrainOrderPrefix, operator}, {RevocationPrefix, operator}, {RevivalOrderPrefix, operator}, {VersionPrefix, operator},
}

// findWriter also returns the part of key after its prefix.
func findWriter(key string) (_ writer, name string) {
	for _, rule := range writersByPrefix {
		if name, found := strings.CutPrefix(key, rule.prefix); found {
			return rule.writer, name
		}
	}
	return anyNode, ""
}

// IsOrder reports whether only an operator may write entry.
func IsOrder(entry *wire.ClusterEntry) bool {
	kind, _ := findWriter(entry.Key)
	return kind == operator
}

// isWellFormed checks the values that readers decode without a check of their own. One that they could not decode would stop every node, at each start.
func isWellFormed(entry *wire.ClusterEntry) bool {
	switch prefix, _, _ := strings.Cut(entry.Key, "/"); prefix {
	case "boot":
		return len(entry.Value) >= bootIDBytes
	case "revived-record":
		record := &wire.Record{}
		return record.UnmarshalVT(entry.Value) == nil && record.Configuration != nil
	case "archiver":
		archiver := &wire.Archiver{}
		return len(entry.Value) == 0 || archiver.UnmarshalVT(entry.Value) == nil && "archiver/"+archiver.Node.GetName() == entry.Key
	default:
		return true
	}
}

func getBootSite(entry *wire.ClusterEntry) string {
	site, _, _ := strings.Cut(string(entry.Value[bootIDBytes:]), "\x00")
	return site
}

// FormatTarget names a node, or the whole site if node is empty.
func FormatTarget(site, node string) string {
	if node == "" {
		return "site/" + site
	}
	return "node/" + node
}

// FormatVersionKey names the cluster, because a node may attempt to create one and then join another that has older nodes.
func FormatVersionKey(clusterID uint64) string {
	return fmt.Sprintf("%s%016x", VersionPrefix, clusterID)
}

// FormatProposalKey returns the key of the entry with which a cluster's state begins.
func FormatProposalKey(clusterID uint64) string { return fmt.Sprintf("cluster/%016x", clusterID) }

// EncodeKeptCertificate returns the value of a revocation that spares kept and the certificates that were issued after it. An empty value spares none.
func EncodeKeptCertificate(kept host.Certificate) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(kept.NotBefore)), kept.KeyHash[:]...)
}

// IsRevoked reports whether revocation, which may be nil, applies to a certificate of its node.
func IsRevoked(certificate host.Certificate, revocation *wire.ClusterEntry) bool {
	value := EncodeKeptCertificate(certificate)
	if revocation == nil || len(revocation.Value) != len(value) {
		return revocation != nil
	}
	return string(value) != string(revocation.Value) && certificate.NotBefore <= int64(binary.BigEndian.Uint64(revocation.Value))
}

// formatMessage returns what is signed. Its first bytes keep it from being a certificate or a message of TLS. clusterID is 0 for
// a node's signature, because a node signs its boot before it has a cluster.
func formatMessage(clusterID uint64, entry *wire.ClusterEntry) []byte {
	return fmt.Appendf(nil, "bivane cluster entry\x00%x %q %d %q %t %d", clusterID, entry.Key, entry.Version, entry.Value, entry.NeedsLazyEntries,
		entry.Signature.GetRevision())
}

// SignEntry returns a copy of entry with a signature of sign, or nil if that returns none. It keeps the revision of entry's signature.
func SignEntry(clusterID uint64, entry *wire.ClusterEntry, sign func(message []byte) *wire.Signature) *wire.ClusterEntry {
	signature := sign(formatMessage(clusterID, entry))
	if signature == nil {
		return nil
	}
	signature.Revision = entry.Signature.GetRevision()
	return replaceSignature(entry, signature)
}

func replaceSignature(entry *wire.ClusterEntry, signature *wire.Signature) *wire.ClusterEntry {
	return &wire.ClusterEntry{Key: entry.Key, Version: entry.Version, Value: entry.Value, NeedsLazyEntries: entry.NeedsLazyEntries, Signature: signature}
}
