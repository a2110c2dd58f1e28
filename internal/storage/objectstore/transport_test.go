package objectstore_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/archive/history"
	"github.com/bivane/fabric/internal/harness/seaweedfs"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

// faultyServer stands between a bucket and its client. forward returns the bucket's answer to the request.
type faultyServer func(writer http.ResponseWriter, request *http.Request, forward func() *httptest.ResponseRecorder)

func writeRecorded(writer http.ResponseWriter, recorded *httptest.ResponseRecorder, body []byte) {
	writer.WriteHeader(recorded.Code)
	_, _ = writer.Write(body)
}

func replaceInResponses(pattern, replacement string) faultyServer {
	return func(writer http.ResponseWriter, _ *http.Request, forward func() *httptest.ResponseRecorder) {
		recorded := forward()
		writeRecorded(writer, recorded, regexp.MustCompile(pattern).ReplaceAll(recorded.Body.Bytes(), []byte(replacement)))
	}
}

func listAllKeys(store host.ObjectStore, prefix string) (keys []string, err error) {
	err = store.ScanKeys(prefix, "", func(key string, _ host.StoredAtFunc) bool {
		keys = append(keys, key)
		return true
	})
	return keys, err
}

func TestBucketBehindAFaultyServer(t *testing.T) {
	bucketURL, err := url.Parse(seaweedfs.Start(t))
	require.NoError(t, err)
	endpoint, err := url.Parse(bucketURL.Query().Get("endpoint"))
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	openFaulty := func(t *testing.T, timeout time.Duration, serve faultyServer) host.ObjectStore {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			serve(writer, request, func() *httptest.ResponseRecorder {
				recorded := httptest.NewRecorder()
				proxy.ServeHTTP(recorded, request)
				return recorded
			})
		}))
		t.Cleanup(server.Close)
		faultyURL := *bucketURL
		faultyURL.RawQuery = "endpoint=" + server.URL
		store, err := objectstore.OpenBucket(t.Context(), &faultyURL, timeout)
		require.NoError(t, err)
		return store
	}
	passThrough := replaceInResponses("^$", "")
	direct := openFaulty(t, objectstore.StallTimeout, passThrough)
	var keys []string
	var objects [][]byte
	for index := range 100 {
		keys, objects = append(keys, fmt.Sprintf("stored/%03d", index)), append(objects, bytes.Repeat([]byte{byte(index)}, 30))
		require.NoError(t, direct.PutObject(keys[index], objects[index]))
	}
	requireObjects := func(t *testing.T, store host.ObjectStore, count int) {
		actual, err := store.GetObjects(keys[:count])
		require.NoError(t, err)
		require.Equal(t, objects[:count], actual)
	}

	for name, serve := range map[string]faultyServer{
		"a truncated listing without a token": replaceInResponses("<IsTruncated>false", "<IsTruncated>true"),
		"a listing out of order":              replaceInResponses("stored/050", "stored/000"),
		"a listing without times":             replaceInResponses("<LastModified>[^<]*</LastModified>", ""),
		"a listing without keys":              replaceInResponses("<Key>[^<]*</Key>", ""),
		"a page in place of a listing":        replaceInResponses("(?s).+", "<html><body>Maintenance</body></html>"),
		"an empty response":                   replaceInResponses("(?s).+", ""),
	} {
		t.Run(name+" is an error", func(t *testing.T) {
			_, err := listAllKeys(openFaulty(t, objectstore.StallTimeout, serve), "stored/")
			require.ErrorContains(t, err, "not a valid ListObjectsV2 response")
		})
	}
	t.Run("a page acknowledges no write", func(t *testing.T) {
		t.Parallel()
		store := openFaulty(t, objectstore.StallTimeout, func(writer http.ResponseWriter, _ *http.Request, _ func() *httptest.ResponseRecorder) {
			_, _ = io.WriteString(writer, "<html><body>Maintenance</body></html>")
		})
		require.ErrorContains(t, store.PutObject("page", []byte("content")), "not that of a bucket")
		require.ErrorContains(t, store.DeleteObjects([]string{"page"}), "not that of a bucket")
	})
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint("a throttled request is repeated while others succeed, with status ", status), func(t *testing.T) {
			t.Parallel()
			var refusalCount atomic.Int64
			requireObjects(t, openFaulty(t, time.Hour, func(writer http.ResponseWriter, request *http.Request, forward func() *httptest.ResponseRecorder) {
				if strings.HasSuffix(request.URL.Path, keys[len(keys)-1]) && refusalCount.Add(1) <= objectstore.MaxAttemptCount+1 {
					writer.WriteHeader(status)
				} else {
					passThrough(writer, request, forward)
				}
			}), len(keys))
		})
	}
	t.Run("an outage ends a request", func(t *testing.T) {
		t.Parallel()
		var attemptCount atomic.Int64
		store := openFaulty(t, objectstore.StallTimeout, func(writer http.ResponseWriter, _ *http.Request, _ func() *httptest.ResponseRecorder) {
			attemptCount.Add(1)
			writer.WriteHeader(http.StatusServiceUnavailable)
		})
		require.ErrorContains(t, store.PutObject("outage", nil), "503")
		require.EqualValues(t, objectstore.MaxAttemptCount, attemptCount.Load())
	})
	t.Run("an interrupted download is repeated", func(t *testing.T) {
		var hasFailed atomic.Bool
		requireObjects(t, openFaulty(t, objectstore.StallTimeout, func(writer http.ResponseWriter, _ *http.Request, forward func() *httptest.ResponseRecorder) {
			recorded := forward()
			body := recorded.Body.Bytes()
			if writer.Header().Set("Content-Length", fmt.Sprint(len(body))); !hasFailed.Swap(true) {
				body = body[:10]
			}
			writeRecorded(writer, recorded, body)
		}), 1)
	})
	t.Run("a download that progresses outlasts the timeout", func(t *testing.T) {
		t.Parallel()
		const timeout = 5 * time.Second
		requireObjects(t, openFaulty(t, timeout, func(writer http.ResponseWriter, _ *http.Request, forward func() *httptest.ResponseRecorder) {
			for _, value := range forward().Body.Bytes() {
				_, _ = writer.Write([]byte{value})
				_ = http.NewResponseController(writer).Flush()
				time.Sleep(timeout / 25)
			}
		}), 1)
	})
	t.Run("a silent server ends a request", func(t *testing.T) {
		store := openFaulty(t, 50*time.Millisecond, func(_ http.ResponseWriter, request *http.Request, _ func() *httptest.ResponseRecorder) {
			<-request.Context().Done()
		})
		_, err := store.GetObjects(keys[:1])
		require.ErrorIs(t, err, objectstore.ErrStalled)
	})
	t.Run("a server may change Accept-Encoding and require a checksum", func(t *testing.T) {
		store := openFaulty(t, objectstore.StallTimeout, func(writer http.ResponseWriter, request *http.Request, forward func() *httptest.ResponseRecorder) {
			if request.Header.Set("Accept-Encoding", "gzip(gfe)"); request.Header.Get("Content-MD5") == "" {
				writer.WriteHeader(http.StatusBadRequest)
			} else {
				passThrough(writer, request, forward)
			}
		})
		require.NoError(t, store.PutObject("checked", []byte("content")))
	})
	t.Run("a limit within the second of an object hides it", func(t *testing.T) {
		listedAt := time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
		store := openFaulty(t, objectstore.StallTimeout, replaceInResponses("<LastModified>[^<]*", "<LastModified>"+listedAt.Format(time.RFC3339)))
		for limit, expectedCount := range map[time.Duration]int{time.Second / 2: 0, time.Second: len(keys)} {
			listed, err := listAllKeys(history.HideLaterObjects(store, listedAt.Add(limit)), "stored/")
			require.NoError(t, err)
			require.Len(t, listed, expectedCount)
		}
	})
}
