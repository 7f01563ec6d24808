package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var signingKey = regexp.MustCompile(`Credential=([^/]*)`)

// startTokenService gives out keys that are named for who asked and for the role. It loses its first answer.
func startTokenService(t *testing.T, life time.Duration) string {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asker, session := r.FormValue("WebIdentityToken"), requests.Add(1)
		if key := signingKey.FindStringSubmatch(r.Header.Get("Authorization")); key != nil {
			asker = key[1]
		}
		if session == 1 {
			panic(http.ErrAbortHandler)
		}
		if r.FormValue("RoleArn") == "forbidden" {
			http.Error(w, "<Error><Code>AccessDenied</Code><Message>not that role</Message></Error>", http.StatusForbidden)
			return
		}
		fmt.Fprintf(w, `<%sResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><%[1]sResult><Credentials>
			<AccessKeyId>%s-%s%s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>%d</SessionToken><Expiration>%s</Expiration>
			</Credentials></%[1]sResult></%[1]sResponse>`,
			r.FormValue("Action"), asker, r.FormValue("RoleArn"), r.FormValue("ExternalId"), session, time.Now().Add(life).Format(time.RFC3339))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestSettingsGiveTheEndpointAndTheKeysOrSayWhyNot(t *testing.T) {
	sts, token := startTokenService(t, time.Hour), fileOf(t, "web")
	keys := fileOf(t, "[private]\naws_access_key_id = key\naws_secret_access_key = secret\n")
	config := "[services own]\ns3 =\n  endpoint_url = http://127.0.0.1:9001\nsts =\n  endpoint_url = " + sts + "\n"
	const ownKeys = "aws_access_key_id = own, aws_secret_access_key = secret"
	for name, settings := range map[string]string{
		"default":   "services = own",
		"private":   "",
		"half":      "aws_access_key_id = key",
		"services":  "services = own, " + ownKeys,
		"misspelt":  "services = onw, " + ownKeys,
		"role":      "services = own, role_arn = a, source_profile = private",
		"chain":     "services = own, role_arn = b, source_profile = role, external_id = 7",
		"itself":    "services = own, role_arn = a, source_profile = itself, " + ownKeys,
		"loop":      "role_arn = a, source_profile = loop",
		"web":       "services = own, role_arn = a, web_identity_token_file = " + token,
		"variables": "services = own, role_arn = a, credential_source = Environment",
		"forbidden": "services = own, role_arn = forbidden, source_profile = private",
		"code":      "role_arn = a, source_profile = private, mfa_serial = 1",
		"unsourced": "role_arn = a",
	} {
		config += fmt.Sprintf("[profile %s]\nregion = here\nendpoint_url = http://127.0.0.1:9000\n%s\n", name, strings.ReplaceAll(settings, ", ", "\n"))
	}
	config = fileOf(t, config)
	const variables = " AWS_ACCESS_KEY_ID set AWS_SECRET_ACCESS_KEY secret"
	for settings, want := range map[string]string{
		"AWS_PROFILE private":               "key at 127.0.0.1:9000",
		"AWS_PROFILE private" + variables:   "set at 127.0.0.1:9000",
		"AWS_PROFILE services":              "own at 127.0.0.1:9001",
		"AWS_PROFILE role":                  "key-a at 127.0.0.1:9001",
		"AWS_PROFILE chain":                 "key-a-b7 at 127.0.0.1:9001",
		"AWS_PROFILE itself":                "own-a at 127.0.0.1:9001",
		"AWS_PROFILE web":                   "web-a at 127.0.0.1:9001",
		"AWS_PROFILE variables" + variables: "set-a at 127.0.0.1:9001",

		"AWS_ROLE_ARN c AWS_WEB_IDENTITY_TOKEN_FILE " + token: "web-c at 127.0.0.1:9001",

		"":                      "no key is set",
		"AWS_PROFILE half":      "aws_secret_access_key",
		"AWS_PROFILE misspelt":  "the services onw, which its file lacks",
		"AWS_PROFILE loop":      "its own source",
		"AWS_PROFILE forbidden": "not that role",
		"AWS_PROFILE code":      "one-time code",
		"AWS_PROFILE unsourced": "no source_profile",
	} {
		setAWS(t, append(strings.Fields(settings), "AWS_CONFIG_FILE", config, "AWS_SHARED_CREDENTIALS_FILE", keys)...)
		bucket, err := OpenBucket("s3://backups/monday")
		got := fmt.Sprint(err)
		if err == nil {
			found, err := bucket.s3.GetCreds()
			must(t, err)
			got = found.AccessKeyID + " at " + bucket.s3.EndpointURL().Host
		}
		if got != want && (err == nil || !strings.Contains(got, want)) {
			t.Errorf("with %q: got %q, want %q", settings, got, want)
		}
	}
}

func TestABackupOutlastsTheKeysOfItsRole(t *testing.T) {
	var pieces atomic.Int32
	storage := startBucket(t, stallPatience, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if isPiece(r) && pieces.Add(1) == 1 {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
			return
		}
		honest.ServeHTTP(w, r)
	})
	setAWS(t, "AWS_ENDPOINT_URL", storage.s3.EndpointURL().String(), "AWS_REGION", "here",
		"AWS_ENDPOINT_URL_STS", startTokenService(t, 0), "AWS_ROLE_ARN", "a", "AWS_WEB_IDENTITY_TOKEN_FILE", fileOf(t, "web"))
	bucket, err := OpenBucket(storage.String())
	must(t, err)
	smallUploads().backUp(t, bucket)
}
