//go:build e2e

package console

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

var screenshots = flag.String("screenshots", "", "save pictures of the console in this `folder`")

func TestMain(m *testing.M) { fleettest.Main(m) }

// A tab is a page in a real browser. Its test fails if a script throws, or if the
// page does anything that its own policy forbids.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func newTab(t *testing.T) tab {
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.NoSandbox, chromedp.DisableGPU, chromedp.Flag("no-proxy-server", true), chromedp.WindowSize(1440, 900),
		// The browser's own limits are for a machine that has time for it.
		chromedp.StartTimeout(fleettest.Patience), chromedp.Flag("ipc-connection-timeout", fmt.Sprint(fleettest.Patience.Seconds())),
		chromedp.Flag("disable-gpu-watchdog", true),
	})
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Source == "security") {
				t.Errorf("the page complains: %v", m)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		quit()
		listening.Wait()
	})
	return tab{t, ctx}
}

func run[T any](b tab, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, fleettest.Patience)
	defer cancel()
	return chromedp.Run(ctx, action)
}

func (b tab) eventually(what string, try func() error) {
	b.t.Helper()
	for deadline := time.Now().Add(fleettest.Patience); ; time.Sleep(200 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			text, _ := run(b, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Fatalf("waited in vain for %s: %v\n%.6000s", what, err, text)
		}
	}
}

// open loads a page afresh. A browser gives up on one if any network interface changes meanwhile.
func (b tab) open(url string) {
	b.t.Helper()
	b.eventually(url, func() error {
		_, err := run(b, chromedp.Steps(chromedp.Navigate("about:blank"), chromedp.Navigate(url)))
		return err
	})
}

// check fails unless some JavaScript is true. In it, all(selector) finds elements.
func (b tab) check(script string) error {
	holds, err := run(b, chromedp.Evaluate[bool]("((all) => Boolean("+script+"))((s) => [...document.querySelectorAll(s)])"))
	if err == nil && !holds {
		return errors.New("it is false")
	}
	return err
}

func (b tab) await(format string, args ...any) {
	b.t.Helper()
	script := fmt.Sprintf(format, args...)
	b.eventually(script, func() error { return b.check(script) })
}

// awaitText waits until an element is visible, and shows text that matches a pattern.
func (b tab) awaitText(selector, pattern string) {
	b.t.Helper()
	b.await("all(%q).some((e) => e.checkVisibility() && new RegExp(%q).test(e.innerText))", selector, pattern)
}

func (b tab) click(selector string) {
	b.t.Helper()
	b.await("all(%q)[0].click() ?? true", selector)
}

// photograph requires the page to fit a telephone too.
func (b tab) photograph(name string) {
	b.t.Helper()
	for _, width := range []int64{390, 1440} {
		if _, err := run(b, chromedp.EmulateViewport(width, 900)); err != nil {
			b.t.Fatal(err)
		}
		b.await(`innerWidth === %d && document.documentElement.scrollWidth <= innerWidth`, width)
		if *screenshots == "" {
			continue
		}
		picture, err := run(b, chromedp.FullScreenshot(100))
		if err == nil {
			err = os.WriteFile(filepath.Join(*screenshots, fmt.Sprint(name, "-", width, ".png")), picture, 0o644)
		}
		if err != nil {
			b.t.Error(err)
		}
	}
}
