package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

func TestMain(m *testing.M) { launchertest.Main(m) }

// startIndexer runs followChanges until the result is called.
func startIndexer(t *testing.T, fabric *client.Client, path string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error, 1)
	go func() { results <- followChanges(ctx, fabric, "team-7", path) }()
	return func() {
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
	}
}

func TestIndexEqualsTheDocumentsAfterMovesFaultsAndRestartsOfTheIndexer(t *testing.T) {
	nodes := launchertest.Start(t, launcher.Config{}).Nodes()
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.ClientURL)
	}
	fabric, err := client.New(client.Config{URLs: urls})
	require.NoError(t, err)
	defer fabric.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	path, random, expected := filepath.Join(t.TempDir(), "index.json"), rand.New(rand.NewPCG(1, 0)), map[string]string{}
	appendText := func(documentID, text string) {
		session, err := fabric.Open(documentID, client.SessionOptions{})
		require.NoError(t, err)
		defer session.Close()
		_, err = session.Append(ctx, []byte(text))
		require.NoError(t, err)
	}
	appendText("team-70/other-tenant", "hello")
	for round := range 4 {
		stopIndexer, failed := startIndexer(t, fabric, path), nodes[round%len(nodes)]
		for step := range 60 {
			documentID := fmt.Sprint("team-7/", round*5+random.IntN(15))
			_, exists := expected[documentID]
			switch {
			case step == 30:
				require.NoError(t, failed.Kill())
			case exists && step < 30 && step%5 == 0:
				_, _ = fabric.Move(ctx, documentID, nodes[random.IntN(len(nodes))].Site)
			default:
				text := fmt.Sprintf("word%d.%d ", round, step)
				appendText(documentID, text)
				expected[documentID] += text
			}
		}
		// Later rounds use higher numbers.
		if documentID := fmt.Sprint("team-7/", round*5); expected[documentID] != "" {
			require.NoError(t, fabric.Delete(ctx, documentID))
			delete(expected, documentID)
		}
		require.NoError(t, failed.Start())
		// A document waits by design if a second replica fails before the first has recovered.
		require.Eventually(t, func() bool { return failed.Admin().Call(ctx, http.MethodGet, "/readyz", nil, nil) == nil }, time.Minute, 20*time.Millisecond)
		stopIndexer()
	}
	defer startIndexer(t, fabric, path)()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		stored, err := loadIndex(path)
		require.NoError(t, err)
		require.Equal(t, expected, stored.Texts)
	}, 2*time.Minute, 200*time.Millisecond)
	stored, err := loadIndex(path)
	require.NoError(t, err)
	require.Len(t, stored.search("word3.59 "), 1)
	list, err := fabric.List(ctx, "team-7", client.ListOptions{})
	require.NoError(t, err)
	require.Len(t, list.Documents, len(expected))
}
