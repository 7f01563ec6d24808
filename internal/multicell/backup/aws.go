package backup

import (
	"cmp"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"gopkg.in/ini.v1"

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
	address, region, err := findEndpoint()
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, badSettings("AWS_ENDPOINT_URL must be like https://HOST:PORT, not %q", address)
	}
	keys, err := findKeys(location)
	if err != nil {
		return nil, err
	}
	s3, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: region, Transport: newStorageTransport(patience),
	})
	if err != nil {
		return nil, badSettings("cannot use the endpoint %q: %v", address, err)
	}
	return &Bucket{s3: s3, name: name, prefix: strings.TrimPrefix(strings.Trim(path, "/")+"/", "/")}, nil
}

func badSettings(format string, args ...any) *adminapi.Error {
	return adminapi.Errorf(adminapi.Invalid, "bad_usage", format, args...)
}

func findEndpoint() (address, region string, _ error) {
	home, _ := os.UserHomeDir()
	path := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config"))
	config, err := ini.LoadSources(ini.LoadOptions{Loose: true}, path)
	if err != nil {
		return "", "", badSettings("cannot read %s: %v", path, err)
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if name != "default" || config.HasSection("profile default") {
		name = "profile " + name
	}
	profile := config.Section(name)
	address = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if address == "" && profile.HasKey("services") { // Its endpoint for S3 would go before the profile's own.
		return "", "", badSettings("the %s in %s names services, which are not read", name, path).Advise("Set AWS_ENDPOINT_URL.")
	}
	return cmp.Or(address, profile.Key("endpoint_url").String(), "https://s3.amazonaws.com"),
		cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), profile.Key("region").String()), nil
}

func findKeys(location string) (*credentials.Credentials, error) {
	why := "no key is set, and roles are not assumed"
	for _, keys := range []*credentials.Credentials{credentials.NewEnvAWS(), credentials.NewFileAWSCredentials("", "")} {
		found, err := keys.GetWithContext(nil)
		if err != nil {
			why = err.Error()
		} else if found.AccessKeyID != "" && found.SecretAccessKey != "" {
			return keys, nil
		}
	}
	return nil, badSettings("there are no credentials for %s: %s", location, why).
		Advise("Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE.")
}
