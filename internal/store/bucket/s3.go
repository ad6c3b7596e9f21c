package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// An object of up to smallBytes takes one request. A larger one is held in memory a part at a time, and may have 10,000.
const smallBytes, partBytes = 1 << 20, 16 << 20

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
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Region: region, MaxRetries: 3})
	return s3{client, where.Host, strings.Trim(where.Path, "/")}, err
}

func (s s3) put(ctx context.Context, name string, content io.Reader) error {
	start, err := io.ReadAll(io.LimitReader(content, smallBytes))
	if err != nil {
		return err
	}
	var whole io.Reader = bytes.NewReader(start)
	size := int64(len(start))
	if size == smallBytes {
		whole, size = io.MultiReader(whole, content), -1
	}
	_, err = s.client.PutObject(ctx, s.bucket, path.Join(s.prefix, name), whole, size, minio.PutObjectOptions{PartSize: partBytes})
	return err
}

func (s s3) get(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, path.Join(s.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, ErrMissing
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
