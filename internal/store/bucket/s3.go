package bucket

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
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// An object of up to smallBytes takes one request. A larger one is held in memory a part at a time.
const smallBytes, leastPartBytes, mostParts = 1 << 20, 16 << 20, 10_000

// partBytes is the same for all of an object's parts, as Cloudflare R2 demands. They reach S3's limit of 5 TB.
func partBytes(roughBytes int64) int64 {
	return min(max(leastPartBytes, 2*roughBytes/mostParts+1), 1<<30)
}

type s3 struct {
	client         *minio.Client
	bucket, prefix string
}

func openS3(location string) (store, error) {
	where, err := url.Parse(location)
	if err != nil || where.Host == "" || where.User != nil {
		return nil, errors.New("give s3://BUCKET/PREFIX, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	options := where.Query()
	endpoint, err := url.Parse(cmp.Or(options.Get("endpoint"), "https://s3.amazonaws.com"))
	region := options.Get("region")
	options.Del("endpoint")
	if options.Del("region"); err != nil || len(options) > 0 || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("its options are ?endpoint=https://HOST&region=NAME")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.ResponseHeaderTimeout = 0 // the watchdog's job: a store may send none until it has completed an upload
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: secure, Transport: transport, Region: region, MaxRetries: 3})
	return s3{client, where.Host, strings.Trim(where.Path, "/")}, err
}

// put sends a checksum with each request, without which a bucket with Object Lock takes none.
func (s s3) put(ctx context.Context, name string, content io.Reader, roughBytes int64, dog watchdog) error {
	core, key := minio.Core{Client: s.client}, path.Join(s.prefix, name)
	start, err := io.ReadAll(io.LimitReader(content, smallBytes))
	if err != nil {
		return err
	} else if len(start) < smallBytes {
		_, err = core.PutObject(ctx, s.bucket, key, body{bytes.NewReader(start), dog.restart}, int64(len(start)), checksum(start), "", minio.PutObjectOptions{})
		return err
	}
	upload, err := core.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	parts, err := s.putParts(ctx, key, upload, io.MultiReader(bytes.NewReader(start), content), partBytes(roughBytes), dog.restart)
	if err == nil {
		dog.awaitCompletion()
		_, err = core.CompleteMultipartUpload(ctx, s.bucket, key, upload, parts, minio.PutObjectOptions{})
	}
	if err != nil {
		dog.restart()
		_ = core.AbortMultipartUpload(ctx, s.bucket, key, upload) // or else a sweep does
	}
	return err
}

func (s s3) putParts(ctx context.Context, key, upload string, content io.Reader, partBytes int64, sent func()) (parts []minio.CompletePart, _ error) {
	var part bytes.Buffer
	for number := 1; ; number++ {
		part.Reset()
		size, err := part.ReadFrom(io.LimitReader(content, partBytes))
		if err != nil || size == 0 {
			return parts, err
		} else if number > mostParts {
			return nil, fmt.Errorf("it is larger than %d parts of %d bytes", mostParts, partBytes)
		}
		stored, err := minio.Core{Client: s.client}.PutObjectPart(ctx, s.bucket, key, upload, number,
			body{bytes.NewReader(part.Bytes()), sent}, size, minio.PutObjectPartOptions{Md5Base64: checksum(part.Bytes())})
		if err != nil {
			return nil, err
		}
		parts = append(parts, minio.CompletePart{PartNumber: number, ETag: stored.ETag})
	}
}

func checksum(content []byte) string {
	sum := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// body is a request's. It can seek, so that the request can be repeated.
type body struct {
	io.ReadSeeker
	sent func()
}

func (b body) Read(p []byte) (int, error) {
	b.sent()
	return b.ReadSeeker.Read(p)
}

func (s s3) sweep(ctx context.Context, folder string, before time.Time) (failures error) {
	for upload := range s.client.ListIncompleteUploads(ctx, s.bucket, path.Join(s.prefix, folder)+"/", true) {
		if upload.Err == nil && !upload.Initiated.IsZero() && upload.Initiated.Before(before) {
			upload.Err = minio.Core{Client: s.client}.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID)
		}
		failures = errors.Join(failures, upload.Err)
	}
	return failures
}

func (s s3) get(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, path.Join(s.prefix, name), minio.GetObjectOptions{})
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return nil, ErrMissing
	case "InvalidObjectState":
		return nil, ErrCold
	}
	return content, err
}

func (s s3) list(ctx context.Context, folder string) (entries []Entry, _ error) {
	prefix := strings.TrimPrefix(path.Join(s.prefix, folder)+"/", "/")
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, object.Err
		} else if object.Key != prefix {
			entries = append(entries, Entry{path.Base(object.Key), object.LastModified})
		}
	}
	return entries, ctx.Err()
}

func (s s3) remove(ctx context.Context, name string) error {
	return s.client.RemoveObject(ctx, s.bucket, path.Join(s.prefix, name), minio.RemoveObjectOptions{})
}
