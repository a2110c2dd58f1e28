package gateway_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway"
)

func TestLargePageCostsNoMoreThanItsDataWithGzip(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	data := make([]byte, 1_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	f.requireOutcome("200 ", "POST /v1/docs/notes/edits", string(data), "Content-Length: 1000000")
	readBody := func(acceptEncoding string) []byte {
		request, err := http.NewRequest(http.MethodGet, f.URL+"/v1/docs/notes", nil)
		require.NoError(t, err)
		request.Header.Set("Accept-Encoding", acceptEncoding)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return body
	}
	compressed := readBody("br, gzip")
	require.InEpsilon(t, len(data), len(compressed), 0.02)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	decompressed, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, readBody("gzip; q=0"), decompressed)
}
