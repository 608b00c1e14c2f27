# The audience and issuer of tokens

## Problem

Every cluster accepted the audience `epochstream` and any issuer. A staging token for `chat/42` therefore read production's
`chat/42`, if both trusted one identity provider or one secret.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| An optional `--token-audience`, by default `epochstream` | Breaks nothing, and leaves the default unsafe |
| A per-cluster audience only for JWKS keys | Keeps the signatures of the `createToken` functions, but a secret is copied between environments as easily as a JWKS file |
| A required `--token-audience` | A copied configuration copies the audience too |
| By default `epochstream:` and the cluster id | Chosen. Two clusters with identical options differ |

The cost is that the audience is unknown until the cluster is founded. So nodes publish it without a token, and
`token create` fetches it. The libraries take it as an argument, because a backend should sign without a request.
`--token-audience` takes a list, which lets old and new tokens overlap during an upgrade.

`--token-issuer` is required with a JWKS file, whose keys a provider may use for several tenants. A secret has one holder, so it
needs no issuer.
