package accounts

import (
	"context"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
)

// verifyTokenOfOwner checks that token is signed with signingKey, or with a rotation key that can replace signingKey now.
// The holder of such a key could publish a signing key of their own, so this grants nothing new. It lets an owner whose
// host is gone create the account before the directory names this host.
func (s *Service) verifyTokenOfOwner(ctx context.Context, token *servicetoken.Token, signingKey signing.PublicKey) error {
	refusal := token.VerifySignature(signingKey)
	if refusal == nil || !token.Issuer.IsPLC() {
		return refusal
	}
	history, err := s.FetchHistory(ctx, token.Issuer)
	if err != nil {
		return err
	}
	observation, isTried := handover.Observation{History: history, Time: s.Committer.Clock.Now()}, make(map[string]bool)
	for _, ancestor := range history.ListAncestors() {
		for _, didKey := range ancestor.Data.RotationKeys {
			if isTried[didKey] || !observation.CanTakeEffect(handover.Move{Prev: ancestor.CID, Signer: didKey}) {
				continue
			}
			isTried[didKey] = true
			if key, err := signing.ParseDIDKey(didKey); err == nil && token.VerifySignature(key) == nil {
				return nil
			}
		}
		// An earlier key would have to nullify ancestor.
		if observation.Time.Sub(ancestor.CreatedAt) > plc.RecoveryWindow {
			break
		}
	}
	return refusal
}
