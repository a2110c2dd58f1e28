package overlay

import (
	"bytes"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/golang/snappy"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// maxNodeListBytes holds the descriptors of several thousand nodes.
const maxNodeListBytes = 1 << 20

func (s *Site) encodeNodeList() {
	list := &wire.NodeList{}
	for _, node := range s.nodes {
		list.Nodes = append(list.Nodes, node.descriptor)
	}
	encoded := disk.Encode(list)
	s.nodeList, s.digest = bytes.Clone(snappy.Encode(nil, encoded)), uint32(xxhash.Sum64(encoded))
}

func decodeNodeList(compressed []byte) (*wire.NodeList, error) {
	if size, err := snappy.DecodedLen(compressed); err == nil && size > maxNodeListBytes {
		return nil, fmt.Errorf("node list has %d bytes, more than the limit of %d", size, maxNodeListBytes)
	}
	encoded, err := snappy.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	list := &wire.NodeList{}
	return list, list.UnmarshalVT(encoded)
}

func (r *siteRegistry) mergeNodeList(site *Site, compressed []byte) {
	if len(compressed) == 0 || bytes.Equal(compressed, site.nodeList) {
		return
	}
	list, err := decodeNodeList(compressed)
	if err != nil {
		r.env.Logger.Warn("ignored an invalid node list", "listed_site", site.name, "error", err)
		return
	}
	r.mergeDescriptors(site, list.Nodes)
}
