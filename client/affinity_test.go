package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/discovery"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func TestEditorMovesFromSeedToNodeOfItsDocument(t *testing.T) {
	service := servicetest.New(t)
	nodeNames := []string{"paris-1", "paris-2"}
	urls := make([]string, 2)
	var catalog discovery.Catalog
	for index, name := range nodeNames {
		urls[index] = gatewaytest.Start(t, gateway.Config{Service: service, Site: "paris", Node: name, Sites: &catalog}).URL
	}
	catalog.SetNearbySites([]*protocol.Site{{Name: "paris", Urls: urls}})
	index, connects := protocol.SelectNodeIndex("notes", len(urls)), make(chan string, 100)
	c, err := client.New(client.Config{
		URLs: []string{urls[1-index]}, ReturnInterval: testTimeout / 100, OnConnect: func(_, node string) { connects <- node },
	})
	require.NoError(t, err)
	defer c.Close()
	require.Equal(t, nodeNames[1-index], receiveValue(t, connects))

	session := openSession(t, c, "notes", client.SessionOptions{})
	submitEdit(t, session, "before")
	require.Equal(t, nodeNames[index], receiveValue(t, connects))
	ack, err := session.Append(t.Context(), []byte("after"))
	require.NoError(t, err)
	require.EqualValues(t, 2, ack.Seq)
	require.Empty(t, connects)
}
