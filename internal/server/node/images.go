package node

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/image"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// pinTimeout leaves a command that waits 10 s the time to hear why.
const pinTimeout = 6 * time.Second

func (d *listeners) handleImages(mux *http.ServeMux) {
	adminapi.Handle(mux, adminapi.Route{Name: image.MethodBlob.Name, Handler: d.plane.runner.Images()}, adminapi.MethodFetchImage.Serve(d.fetchImage))
}

func (d *listeners) secret(ctx context.Context, name, jobName string, by job.Delegation) ([]byte, error) {
	return d.credentialManager.Secret(ctx, name, jobName, by)
}

func (d *listeners) imagePeers() image.Peers {
	return image.Peers{Self: d.cfg.Advertise, Addrs: func() []string { return d.plane.fleet.relays() }, Dial: d.dial, Token: d.cfg.Access.NodeSecret}
}

func (d *listeners) imageSource(ctx context.Context, req adminapi.ImageRequest) (image.Source, error) {
	if req.Login == "" {
		return image.Source{Ref: req.Image}, nil
	}
	login, err := d.secret(ctx, req.Login, req.Job, req.By)
	return image.Source{Ref: req.Image, Login: string(login)}, err
}

// pinImage is adminserver.Config.PinImage.
func (d *listeners) pinImage(ctx context.Context, spec job.Spec) (pinned string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pinTimeout)
	defer cancel()
	source, err := d.imageSource(ctx, adminapi.ImageOf(spec))
	if err == nil {
		pinned, err = d.plane.runner.PinImage(ctx, source)
	}
	return pinned, imageFailure(spec.Image, err)
}

func (d *listeners) fetchImage(ctx context.Context, req adminapi.ImageRequest) (adminapi.None, error) {
	source, err := d.imageSource(ctx, req) // Only an admin may call this, so req.By is believed.
	if err == nil {
		var release func()
		if _, release, err = d.plane.runner.Images().Fetch(ctx, source); err == nil {
			release()
		}
	}
	return nil, imageFailure(req.Image, err)
}

func imageFailure(ref string, err error) error {
	switch _, explained := errors.AsType[*adminapi.Error](err); {
	case err == nil || explained:
		return err
	case errors.Is(err, image.ErrNoAnswer):
		return adminapi.Errorf(adminapi.Refused, "registry_down", "image %s: %v", ref, err).
			Advise("An image that is named with its digest is accepted without the registry.")
	}
	return adminapi.Errorf(adminapi.Invalid, "bad_image", "image %s: %v", ref, err)
}
