package cli

import (
	"strings"
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestNetworkWarningsShareOneLine(t *testing.T) {
	var output strings.Builder
	nodes := []*wire.NodeStatus{{Name: "a"}, {Name: "b", NetworkWarning: "no BBR"}, {Name: "c", NetworkWarning: "no BBR"}}
	printNetworkWarning(&output, nodes[:1])
	printNetworkWarning(&output, nodes)
	if expected := "Slow TCP on 2 of the nodes, such as b: no BBR.\n"; output.String() != expected {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
}
