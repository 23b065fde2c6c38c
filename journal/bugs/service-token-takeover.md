# An access token could take over an account through `getServiceAuth`

**Found by:** an independent, model-run test of access control.

**Symptom:** A token for `createAccount` at the account's own host recreated the account with a new password after its owner had deleted it. If the
signing key was also a rotation key, a token for `changePassword` passed as the owner's confirmation after `rotateSigningKey`. By reading, and then
shown: an ordinary app password got a token without `lxm` for a chat service.

**Cause:** The list of protected methods lacked `deleteAccount` and `changePassword`, the audience was not considered, and a token without a method
was not counted as one for chat.

**Fix:** No token is issued for account management at the host itself, nor for those two methods anywhere. A token without `lxm` for any service but
the default view needs the permission for chat.

**Cost:** An owner who wants to delete an account and create the same DID again needs a rotation key.

**Test:** `TestServiceTokenCannotManageTheAccount`.
