package backup

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	"gocloud.dev/blob"
)

var errNoListing = errors.New("the store's answer is not a listing")

// checkPages is a blob.ListOptions.BeforeList. The AWS SDK reads any page under a 200 as a listing
// with nothing in it, and so as the last page.
func checkPages(as func(any) bool) error {
	var options *[]func(*s3.Options)
	if as(&options) {
		*options = append(*options, s3.WithAPIOptions(func(stack *middleware.Stack) error {
			return stack.Initialize.Add(middleware.InitializeMiddlewareFunc("checkPage", checkPage), middleware.After)
		}))
	}
	return nil
}

func checkPage(ctx context.Context, in middleware.InitializeInput, next middleware.InitializeHandler) (middleware.InitializeOutput, middleware.Metadata, error) {
	out, metadata, err := next.HandleInitialize(ctx, in)
	if page, ok := out.Result.(*s3.ListObjectsV2Output); err == nil && ok && !isWhole(page) {
		err = errNoListing
	}
	return out, metadata, err
}

func isWhole(page *s3.ListObjectsV2Output) bool {
	if page.IsTruncated == nil || *page.IsTruncated && (page.NextContinuationToken == nil || *page.NextContinuationToken == "") {
		return false
	}
	if page.KeyCount != nil && int(*page.KeyCount) > len(page.Contents)+len(page.CommonPrefixes) {
		return false
	}
	return !slices.ContainsFunc(page.Contents, func(o types.Object) bool { return o.Key == nil || o.Size == nil || o.LastModified == nil })
}

// showProgress has the SDK's requests show their progress, since one part of an upload can take long.
// It also silences the SDK, whose plain lines would break the JSON log.
func showProgress(bucket *blob.Bucket) {
	var client *s3.Client
	if bucket.As(&client) {
		*client = *s3.New(client.Options(), func(o *s3.Options) {
			o.HTTPClient, o.HTTPSignerV4, o.Logger = showingClient{o.HTTPClient}, plainSigner{o.HTTPSignerV4}, logging.Nop{}
			o.AuthSchemes = nil // so that they are made again, with this signer
		})
	}
}

// plainSigner leaves Accept-Encoding out of the signature, since Google Cloud Storage changes that header before it checks.
type plainSigner struct{ s3.HTTPSignerV4 }

func (s plainSigner) SignHTTP(ctx context.Context, creds aws.Credentials, req *http.Request, payloadHash, service, region string, at time.Time, options ...func(*v4.SignerOptions)) error {
	const name = "Accept-Encoding"
	if value := req.Header.Get(name); value != "" {
		req.Header.Del(name)
		defer req.Header.Set(name, value)
	}
	return s.HTTPSignerV4.SignHTTP(ctx, creds, req, payloadHash, service, region, at, options...)
}

type showingClient struct{ s3.HTTPClient }

func (c showingClient) Do(req *http.Request) (*http.Response, error) {
	p, isWatched := req.Context().Value(progressKey{}).(*progress)
	if isWatched && req.Body != nil && req.Body != http.NoBody {
		req.Body = sentBody{showingBody{req.Body, p}}
	}
	reply, err := c.HTTPClient.Do(req)
	if isWatched && err == nil {
		p.moved.Store(true)
		p.unanswered.Store(0)
		p.tag.Store(reply.Header.Get("ETag"))
		reply.Body = showingBody{reply.Body, p}
	}
	return reply, err
}

type showingBody struct {
	io.ReadCloser
	*progress
}

func (b showingBody) Read(buf []byte) (int, error) {
	defer b.moved.Store(true)
	return b.ReadCloser.Read(buf)
}

type sentBody struct{ showingBody }

func (b sentBody) Read(buf []byte) (int, error) {
	n, err := b.showingBody.Read(buf)
	b.unanswered.Add(int64(n))
	return n, err
}
