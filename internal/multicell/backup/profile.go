package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// This file reads the settings of the AWS tools. A variable goes before a profile, as it does there.

// A profile is one name's part of the two files that hold those settings.
type profile struct {
	name         string
	config, keys *ini.File
}

// loadProfile returns the one that AWS_PROFILE names. It is empty if the files lack it.
func loadProfile() (profile, error) {
	config, err := loadSettings("AWS_CONFIG_FILE", "config")
	keys, failure := loadSettings("AWS_SHARED_CREDENTIALS_FILE", "credentials")
	return profile{cmp.Or(os.Getenv("AWS_PROFILE"), "default"), config, keys}, cmp.Or(err, failure)
}

func loadSettings(variable, name string) (*ini.File, error) {
	home, _ := os.UserHomeDir()
	path := cmp.Or(os.Getenv(variable), filepath.Join(home, ".aws", name))
	file, err := ini.LoadSources(ini.LoadOptions{Loose: true, AllowNestedValues: true}, path)
	if err != nil {
		return nil, badSettings("cannot read %s: %v", path, err)
	}
	return file, nil
}

func (p profile) get(setting string) string {
	section := "profile " + p.name
	if p.name == "default" && !p.config.HasSection(section) {
		section = p.name
	}
	return cmp.Or(p.keys.Section(p.name).Key(setting).String(), p.config.Section(section).Key(setting).String())
}

func (p profile) region() string {
	return cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), p.get("region"))
}

// endpoint returns the address that is set for a service, or "" for Amazon's own.
func (p profile) endpoint(service string) (string, error) {
	if address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_"+strings.ToUpper(service)), os.Getenv("AWS_ENDPOINT_URL")); address != "" {
		return address, nil
	}
	if name := p.get("services"); name != "" {
		services, err := p.config.GetSection("services " + name)
		if err != nil {
			return "", badSettings("the profile %s names the services %s, which its file lacks", p.name, name)
		}
		for _, line := range services.Key(service).NestedValues() {
			if setting, value, _ := strings.Cut(line, "="); strings.TrimSpace(setting) == "endpoint_url" {
				return strings.TrimSpace(value), nil
			}
		}
	}
	return p.get("endpoint_url"), nil
}

// credentials returns the source of keys that the settings name. It does not ask that source yet.
func (p profile) credentials() (*credentials.Credentials, error) {
	if os.Getenv("AWS_ACCESS_KEY_ID") != "" && p.get("credential_source") != "Environment" {
		return credentials.NewEnvAWS(), nil
	}
	address, err := p.endpoint("sts")
	if err != nil {
		return nil, err
	}
	sts := tokenService{region: cmp.Or(p.region(), "us-east-1")}
	sts.address = cmp.Or(address, "https://sts."+sts.region+".amazonaws.com")
	if file := os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"); file != "" && os.Getenv("AWS_PROFILE") == "" {
		return sts.webIdentity(os.Getenv("AWS_ROLE_ARN"), file), nil
	}
	return p.assume(sts, nil)
}

// assume follows a chain of roles down to its keys. Those above lead to this profile.
func (p profile) assume(sts tokenService, above []string) (_ *credentials.Credentials, err error) {
	arn, from := p.get("role_arn"), profile{p.get("source_profile"), p.config, p.keys}
	source := credentials.NewFileAWSCredentials("", p.name)
	switch {
	case arn == "", len(above) > 0 && p.get("aws_access_key_id") != "":
		return source, nil
	case slices.Contains(above, p.name):
		return nil, fmt.Errorf("the profile %s is its own source, and has no keys", p.name)
	case p.get("mfa_serial") != "":
		return nil, fmt.Errorf("the profile %s needs a one-time code, which cannot be typed again during a long backup", p.name)
	case p.get("web_identity_token_file") != "":
		return sts.webIdentity(arn, p.get("web_identity_token_file")), nil
	case from.name != "":
		source, err = from.assume(sts, append(above, p.name))
	case p.get("credential_source") == "Environment":
		source = credentials.NewEnvAWS()
	default:
		return nil, fmt.Errorf("the profile %s has a role but no source_profile, and a machine's metadata is never asked for keys", p.name)
	}
	return credentials.New(&role{source: source, STSAssumeRole: credentials.STSAssumeRole{
		STSEndpoint: sts.address,
		Options: credentials.STSAssumeRoleOptions{
			Location: sts.region, RoleARN: arn, RoleSessionName: cmp.Or(p.get("role_session_name"), "cellstone-backup"), ExternalID: p.get("external_id"),
		},
	}}), err
}

// A tokenService gives out the keys of roles.
type tokenService struct{ address, region string }

func (s tokenService) webIdentity(arn, tokenFile string) *credentials.Credentials {
	identity := &credentials.STSWebIdentity{STSEndpoint: s.address, RoleARN: arn}
	credentials.WithWebIdentityTokenFile(tokenFile)(identity)
	return credentials.New(identity)
}

// A role is assumed with the present keys of its source, since those may expire too.
type role struct {
	credentials.STSAssumeRole
	source *credentials.Credentials
}

func (r *role) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := wholeKeys(r.source, cc)
	if err != nil {
		return keys, err
	}
	r.Options.AccessKey, r.Options.SecretKey, r.Options.SessionToken = keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken
	return r.STSAssumeRole.RetrieveWithCredContext(cc)
}

// wholeKeys asks a source for its keys. The library would take half a key to mean that requests are anonymous.
func wholeKeys(source *credentials.Credentials, cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := source.GetWithContext(cc)
	if err == nil && (keys.AccessKeyID == "" || keys.SecretAccessKey == "") {
		err = errors.New("no key is set")
	}
	return keys, err
}
