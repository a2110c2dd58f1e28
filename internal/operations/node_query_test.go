package operations

import (
	"testing"

	"github.com/bivane/fabric/internal/format/wire/wiretest"
)

func TestNodeQueryKeepsEveryFieldThatANodeReads(t *testing.T) {
	wiretest.RequireCopiedFields(t, newNodeQuery, "whole_site", "relayed_nodes")
}
