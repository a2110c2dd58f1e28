package node

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestResultInPartsDecodesWhole(t *testing.T) {
	for _, snapshot := range []*wire.Snapshot{nil, {Seq: 1}, {Seq: 1, IsOpaque: true, Data: bytes.Repeat([]byte("data"), 1<<16)}} {
		expected := &wire.MaintenanceResult{Response: &wire.Response{Page: &wire.Page{Seq: 2, Snapshot: snapshot, Edits: []*wire.Edit{{Seq: 2}}}}}
		decoded := &wire.MaintenanceResult{}
		require.NoError(t, decoded.UnmarshalVT(slices.Concat(encodeResult(expected.CloneVT())...)))
		require.True(t, proto.Equal(expected, decoded))
	}
}
