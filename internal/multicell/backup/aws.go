package backup

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// OpenBucket takes a name like s3://BUCKET/PATH. The endpoint, the region and the credentials come from the usual AWS_
// variables, or else from the profile, and never from a machine's instance metadata.
func OpenBucket(location string) (*Bucket, error) { return openBucket(location, stallPatience) }

func openBucket(location string, patience time.Duration) (*Bucket, error) {
	name, path, _ := strings.Cut(strings.TrimPrefix(location, BucketScheme), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, badSettings("%q is not like s3://BUCKET/PATH: %v", location, err)
	}
	settings, err := loadProfile()
	if err != nil {
		return nil, err
	}
	address, err := settings.endpoint("s3")
	if err != nil {
		return nil, err
	}
	address = cmp.Or(address, "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, badSettings("AWS_ENDPOINT_URL must be like https://HOST:PORT, not %q", address)
	}
	transport := newStorageTransport(patience)
	keys, err := settings.credentials()
	if err == nil {
		_, err = wholeKeys(keys, &credentials.CredContext{Client: &http.Client{Transport: transport}})
	}
	if err != nil {
		return nil, badSettings("there are no credentials for %s: %v", location, err).
			Advise("Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE.")
	}
	s3, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: settings.region(), Transport: transport,
	})
	if err != nil {
		return nil, badSettings("cannot use the endpoint %q: %v", address, err)
	}
	return &Bucket{s3: s3, name: name, prefix: strings.TrimPrefix(strings.Trim(path, "/")+"/", "/")}, nil
}

func badSettings(format string, args ...any) *adminapi.Error {
	return adminapi.Errorf(adminapi.Invalid, "bad_usage", format, args...)
}
