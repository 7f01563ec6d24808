package console

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync"
)

//go:embed page/*.js page/*.css page/index.html
var files embed.FS

// page puts the style and the scripts into the document, so that a browser without
// a token has nothing more to fetch. The scripts become one module, in order of name.
//
// Its policy lets nothing else run or load, and forbids every way of turning text
// into markup. So a slip in the scripts still could not run what a task has printed.
var page = sync.OnceValues(func() (document, policy string) {
	style, script := concat("page/*.css"), concat("page/*.js")
	document = strings.NewReplacer("{{style}}", style, "{{script}}", script).Replace(concat("page/index.html"))
	policy = fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; img-src data:; "+
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
		digest(style), digest(script))
	return document, policy
})

// concat cannot fail, because the files are in the program.
func concat(pattern string) string {
	var text strings.Builder
	names, _ := fs.Glob(files, pattern)
	for _, name := range names {
		content, _ := files.ReadFile(name)
		text.Write(content)
	}
	return strings.ReplaceAll(text.String(), "\r\n", "\n") // As a browser does before it takes a digest.
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}

// SignIn is how to refuse a request for Path that has no good token. A browser
// cannot send one for a link, so the refusal is the page, which then asks for it.
func SignIn(w http.ResponseWriter) {
	w.Header().Set("WWW-Authenticate", "Bearer")
	servePage(w, http.StatusUnauthorized)
}

func servePage(w http.ResponseWriter, status int) {
	document, policy := page()
	protect(w.Header(), "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", policy)
	w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.WriteHeader(status)
	io.WriteString(w, document)
}

func protect(header http.Header, contentType string) {
	header.Set("Content-Type", contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Cache-Control", "no-store")
}
