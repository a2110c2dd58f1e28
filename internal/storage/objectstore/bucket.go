package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"

	"github.com/bivane/fabric/internal/host"
)

const (
	// requestTimeout ends a request to a congested bucket. Any other failure ends it much sooner.
	requestTimeout = 10 * time.Minute
	// maxPrefixBytes leaves room for the longest key of the archive in S3's limit of 1,024 bytes.
	maxPrefixBytes = 64
)

// bucket is the part of an S3 bucket whose keys start with prefix.
type bucket struct {
	ctx          context.Context
	client       *s3.Client
	name, prefix string
}

// EnvironmentError refuses a URL that is valid in a process with further environment variables.
type EnvironmentError string

func (e EnvironmentError) Error() string { return string(e) }

// openBucket takes s3://BUCKET/PREFIX?region=REGION&endpoint=URL&use_path_style=BOOLEAN.
func openBucket(ctx context.Context, parsed *url.URL, requests *transport) (*bucket, error) {
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, errors.New("the query of the URL is malformed")
	}
	for name := range query {
		if name != "region" && name != "endpoint" && name != "use_path_style" {
			return nil, fmt.Errorf("the URL has the parameter %.32q, and takes region, endpoint and use_path_style", name)
		}
	}
	credentials := aws.Credentials{
		AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	endpoint := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"))
	pathStyle, prefix := query.Get("use_path_style"), strings.Trim(parsed.Path, "/")
	switch {
	case parsed.Host == "":
		return nil, errors.New("the URL names no bucket, as s3://BUCKET/PREFIX does")
	case len(prefix) > maxPrefixBytes:
		return nil, fmt.Errorf("the prefix of the URL has %d bytes, and the limit is %d", len(prefix), maxPrefixBytes)
	case endpoint != "" && !strings.HasPrefix(endpoint, "http://") && !strings.HasPrefix(endpoint, "https://"):
		return nil, fmt.Errorf("the endpoint is %.100q, and must start with https:// or http://", endpoint)
	case pathStyle != "" && pathStyle != "true" && pathStyle != "false":
		return nil, fmt.Errorf("the parameter use_path_style is %.32q, and must be true or false", pathStyle)
	case !credentials.HasKeys():
		return nil, EnvironmentError("an s3:// URL needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case endpoint == "" && region == "":
		return nil, EnvironmentError("an s3:// URL needs the parameter region or endpoint")
	case prefix != "":
		prefix += "/"
	}
	options := s3.Options{
		Region: cmp.Or(region, "us-east-1"), UsePathStyle: pathStyle == "true" || pathStyle == "" && endpoint != "",
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		HTTPClient:  requests, Retryer: requests.newRetryer(), APIOptions: []func(*middleware.Stack) error{omitAcceptEncoding},
		// Each object has a checksum of its own, and not every compatible server knows those of the SDK.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint != "" {
		options.BaseEndpoint = &endpoint
	}
	return &bucket{ctx: ctx, client: s3.New(options), name: parsed.Host, prefix: prefix}, nil
}

// omitAcceptEncoding keeps that header out of the signature. Google Cloud Storage changes it before it verifies one.
func omitAcceptEncoding(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

// PutObject implements host.ObjectStore.
func (b *bucket) PutObject(key string, data []byte) error {
	ctx, cancel := context.WithTimeout(b.ctx, requestTimeout)
	defer cancel()
	// A bucket with Object Lock requires a checksum, and every compatible server knows this one.
	checksum := md5.Sum(data)
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &b.name, Key: new(b.prefix + key), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(checksum[:])),
	})
	return err
}

// GetObjects implements host.ObjectStore.
func (b *bucket) GetObjects(keys []string) ([][]byte, error) {
	objects := make([][]byte, len(keys))
	return objects, runForEach(keys, func(index int, key string) error {
		ctx, cancel := context.WithTimeout(b.ctx, requestTimeout)
		defer cancel()
		output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
		if _, isMissing := errors.AsType[*types.NoSuchKey](err); isMissing {
			return fmt.Errorf("%w: %s", host.ErrNoObject, key)
		} else if err != nil {
			return err
		}
		defer output.Body.Close()
		objects[index], err = io.ReadAll(output.Body)
		return err
	})
}

// ScanKeys implements host.ObjectStore.
func (b *bucket) ScanKeys(prefix, afterKey string, visit func(string, host.StoredAtFunc) bool) error {
	input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: new(b.prefix + prefix)}
	if afterKey != "" {
		input.StartAfter = new(b.prefix + afterKey)
	}
	lastKey := aws.ToString(input.StartAfter)
	for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages(); {
		ctx, cancel := context.WithTimeout(b.ctx, requestTimeout)
		page, err := pages.NextPage(ctx)
		if cancel(); err != nil {
			return err
		}
		if lastKey, err = checkPage(page, *input.Prefix, lastKey); err != nil {
			return fmt.Errorf("the listing of the prefix %q is not a valid ListObjectsV2 response: %w", *input.Prefix, err)
		}
		for _, listed := range page.Contents {
			// S3 lists whole seconds, so this is the latest time at which it may have stored the object.
			storedAt := listed.LastModified.Truncate(time.Second).Add(time.Second - 1)
			if !visit(strings.TrimPrefix(*listed.Key, b.prefix), func() time.Time { return storedAt }) {
				return nil
			}
		}
	}
	return nil
}

// checkPage refuses a page that could hide keys. The SDK takes any such page for the end of the listing.
func checkPage(page *s3.ListObjectsV2Output, prefix, afterKey string) (lastKey string, err error) {
	switch {
	case page.IsTruncated == nil:
		return "", errors.New("it lacks IsTruncated")
	case *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "":
		return "", errors.New("it is truncated, and lacks NextContinuationToken")
	}
	for _, listed := range page.Contents {
		key := aws.ToString(listed.Key)
		if key <= afterKey || !strings.HasPrefix(key, prefix) || listed.LastModified == nil {
			return "", fmt.Errorf("the key %q does not follow %q, or lacks the prefix or LastModified", key, afterKey)
		}
		afterKey = key
	}
	return afterKey, nil
}

// DeleteObjects implements host.ObjectStore.
func (b *bucket) DeleteObjects(keys []string) error {
	return runForEach(keys, func(_ int, key string) error {
		ctx, cancel := context.WithTimeout(b.ctx, requestTimeout)
		defer cancel()
		_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: new(b.prefix + key)})
		return err
	})
}
