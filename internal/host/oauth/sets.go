package oauth

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/permission"
)

const maxPermissionSets = 16

// publishedPermission is an element of the permissions of a permission-set lexicon.
type publishedPermission map[string]any

// expandScope drops the scopes that this host does not know, and replaces each include by the permissions of its set.
// The owner then approves exactly what the session gets, whatever the set becomes later.
func (s *server) expandScope(ctx context.Context, scope string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	var expanded permission.Set
	setCount := 0
	for _, requested := range permission.ParseSet(scope) {
		if requested.Resource != permission.ResourceInclude {
			expanded = append(expanded, requested)
			continue
		}
		if setCount++; setCount > maxPermissionSets {
			return "", newError("invalid_scope", "scope includes more than %d permission sets", maxPermissionSets)
		}
		published, err := s.permissionSets.Get(ctx, requested.Subjects[0], otter.LoaderFunc[string, []publishedPermission](s.fetchPermissionSet))
		if err != nil {
			return "", newError("invalid_scope", "resolving the permission set %s: %v", requested.Subjects[0], err)
		}
		for _, element := range published {
			if converted, isValid := element.convert(requested); isValid {
				expanded = append(expanded, converted)
			}
		}
	}
	return expanded.String(), nil
}

// fetchPermissionSet reads a lexicon from the repository that DNS names for its authority.
func (s *server) fetchPermissionSet(ctx context.Context, nsid string) ([]publishedPermission, error) {
	did, err := s.Resolver.LookupDID(ctx, "_lexicon."+syntax.NSID(nsid).Authority())
	if err != nil {
		return nil, err
	}
	publisher, err := s.ResolveIdentity(ctx, did)
	if err != nil {
		return nil, err
	}
	var record struct {
		Value struct {
			Defs struct {
				Main struct {
					Type        string
					Permissions []publishedPermission
				}
			}
		}
	}
	params := url.Values{"repo": {string(did)}, "collection": {"com.atproto.lexicon.schema"}, "rkey": {nsid}}
	if err := s.fetchDocument(ctx, publisher.Host+xrpc.PathPrefix+"com.atproto.repo.getRecord?"+params.Encode(), &record); err != nil {
		return nil, err
	}
	definition := record.Value.Defs.Main
	if definition.Type != "permission-set" {
		return nil, fmt.Errorf("its lexicon has the type %.100q", definition.Type)
	}
	return definition.Permissions, nil
}

// convert refuses what a set may not grant: other resources than records and methods of its own namespace, and a fixed audience.
func (p publishedPermission) convert(include permission.Permission) (_ permission.Permission, isValid bool) {
	params := url.Values{}
	for name, value := range p {
		values, isList := value.([]any)
		if !isList {
			values = []any{value}
		}
		params[name] = []string{}
		for _, element := range values {
			params.Add(name, fmt.Sprint(element))
		}
	}
	resource, inheritsAudience := params.Get("resource"), p["inheritAud"] == true
	if resource != permission.ResourceRepo && resource != permission.ResourceRPC || params.Has("aud") && (inheritsAudience || params.Get("aud") != "*") {
		return permission.Permission{}, false
	}
	for _, name := range []string{"type", "resource", "inheritAud"} {
		params.Del(name)
	}
	if inheritsAudience {
		params["aud"] = include.Qualifiers
	}
	converted, err := permission.New(resource, params)
	namespace := strings.TrimSuffix(include.Subjects[0], syntax.NSID(include.Subjects[0]).Name())
	return converted, err == nil && !slices.ContainsFunc(converted.Subjects, func(nsid string) bool { return !strings.HasPrefix(nsid, namespace) })
}
