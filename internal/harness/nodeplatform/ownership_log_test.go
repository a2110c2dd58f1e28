package nodeplatform

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestHandoverSiteNeedsAMoveAndARetiredOwner(t *testing.T) {
	configuration := &wire.Configuration{TargetOwnerId: 2, Members: []*wire.Member{
		{ReplicaId: 1, Node: &wire.Node{Site: "paris"}, Role: wire.Role_ROLE_RETIRED},
		{ReplicaId: 2, Node: &wire.Node{Site: "tokyo"}, Role: wire.Role_ROLE_VOTER},
		{ReplicaId: 3, Node: &wire.Node{Site: "seoul"}, Role: wire.Role_ROLE_VOTER},
	}}
	require.Equal(t, "tokyo", findHandoverSite(configuration, "paris"))
	require.Empty(t, findHandoverSite(configuration, "seoul"))
	configuration.TargetOwnerId = 0
	require.Empty(t, findHandoverSite(configuration, "paris"))
}
