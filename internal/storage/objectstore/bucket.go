package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/bivane/fabric/internal/host"
)

const (
	// requestTimeout includes the retries of the SDK.
	requestTimeout = 20 * time.Second
	// maxPrefixBytes leaves room for the longest key of the archive in S3's limit of 1,024 bytes.
	maxPrefixBytes     = 64
	maxIdleConnections = 256
)

// bucket is the part of an S3 bucket whose keys start with prefix.
type bucket struct {
	ctx          context.Context
	client       *s3.Client
	name, prefix string
}

// openBucket takes s3://BUCKET/PREFIX?region=REGION&endpoint=URL&use_path_style=BOOLEAN.
func openBucket(ctx context.Context, parsed *url.URL) (*bucket, error) {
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
	case !credentials.HasKeys():
		return nil, errors.New("an s3:// URL needs the variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	case endpoint == "" && region == "":
		return nil, errors.New("an s3:// URL needs the parameter region or endpoint")
	case endpoint != "" && !strings.HasPrefix(endpoint, "http://") && !strings.HasPrefix(endpoint, "https://"):
		return nil, fmt.Errorf("the endpoint is %.100q, and must start with https:// or http://", endpoint)
	case pathStyle != "" && pathStyle != "true" && pathStyle != "false":
		return nil, fmt.Errorf("the parameter use_path_style is %.32q, and must be true or false", pathStyle)
	case prefix != "":
		prefix += "/"
	}
	options := s3.Options{
		Region: cmp.Or(region, "us-east-1"), UsePathStyle: pathStyle == "true" || pathStyle == "" && endpoint != "",
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
		}),
		// Each object has a checksum of its own, and not every compatible server knows those of the SDK.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint != "" {
		options.BaseEndpoint = &endpoint
	}
	return &bucket{ctx: ctx, client: s3.New(options), name: parsed.Host, prefix: prefix}, nil
}

// PutObject implements host.ObjectStore.
func (b *bucket) PutObject(key string, data []byte) error {
	ctx, cancel := context.WithTimeout(b.ctx, requestTimeout)
	defer cancel()
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: new(b.prefix + key), Body: bytes.NewReader(data)})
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
	for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages(); {
		ctx, cancel := context.WithTimeout(b.ctx, requestTimeout)
		page, err := pages.NextPage(ctx)
		if cancel(); err != nil {
			return err
		}
		for _, listed := range page.Contents {
			if !visit(strings.TrimPrefix(*listed.Key, b.prefix), func() time.Time { return aws.ToTime(listed.LastModified) }) {
				return nil
			}
		}
	}
	return nil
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
