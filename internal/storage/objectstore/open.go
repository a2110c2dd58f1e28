// Package objectstore implements host.ObjectStore for a directory and for an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/host"
)

// maxParallelCount bounds the requests of one call.
const maxParallelCount = 32

// Open returns the store that rawURL names, without using it. Its requests end with ctx.
func Open(ctx context.Context, rawURL string) (host.ObjectStore, error) {
	parsed, err := url.Parse(rawURL)
	switch {
	case err != nil:
		// The error would quote the URL, which may have a secret by mistake.
		return nil, errors.New("the URL is malformed")
	case parsed.User != nil:
		return nil, errors.New("the URL must have no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case parsed.Scheme == "s3":
		return openBucket(ctx, parsed, newTransport())
	case parsed.Scheme != "file":
		return nil, fmt.Errorf("the URL has the scheme %q, and must start with s3:// or file://", parsed.Scheme)
	case parsed.Host != "" || !filepath.IsAbs(parsed.Path) || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, errors.New("a file URL must be an absolute path without a host or a query, such as file:///var/lib/archive")
	default:
		return directory(filepath.Clean(parsed.Path)), nil
	}
}

// FormatDirectoryURL returns the URL of the directory at an absolute path.
func FormatDirectoryURL(path string) string { return (&url.URL{Scheme: "file", Path: path}).String() }

func runForEach(keys []string, run func(index int, key string) error) error {
	if len(keys) == 1 {
		return run(0, keys[0])
	}
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(maxParallelCount)
	for index := 0; index < len(keys) && failed.Err() == nil; index++ {
		group.Go(func() error { return run(index, keys[index]) })
	}
	return group.Wait()
}
