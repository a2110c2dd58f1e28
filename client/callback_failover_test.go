package client_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/gateway"
)

func TestHTTPRequestInACallbackLeavesASilentNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris", "london")
	c, connects := cluster.newClient(client.Config{})
	waitForSite(t, connects, "paris")
	results := make(chan error, 1)
	compactDocument := sync.OnceFunc(func() {
		cluster.nodes["paris"].pauseOutput(t)
		results <- c.CompactYjsDocument(newContext(t), "notes", false)
	})
	openSession(t, c, "notes", client.SessionOptions{OnOpen: func(client.Opened) { compactDocument() }})
	require.NoError(t, receiveValue(t, results))
}
