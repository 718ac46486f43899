"""The certificates of the API's HTTPS port (journal/https.md)."""

from __future__ import annotations

import hmac
import ssl
from collections.abc import Collection
from pathlib import Path

from layerpool.errors import LayerpoolError
from layerpool.security import certificates
from layerpool.security.files import write_private_file
from layerpool.security.https_authority import HttpsAuthority
from layerpool.security.name_constraints import parse_address

AUTHORITY_FILE_NAME = "authority.pem"
SERVER_FILE_NAME = "https.pem"
AUTHORITY_PATH = "/authority.pem"
PROOF_HEADER = "X-Authority-Proof"

# OpenSSL's codes for the rules that only X509_V_FLAG_X509_STRICT enforces.
_STRICT_VERIFY_CODES = range(78, 94)
_STRICT_VERIFY_REMEDY = (
    "Python 3.13 and later verify certificates strictly. Create the authority with `openssl req "
    "-x509 -newkey rsa:3072 -noenc -days 3650 -subj /CN=office -keyout office.key -out office.pem "
    "-addext basicConstraints=critical,CA:TRUE -addext keyUsage=critical,keyCertSign,cRLSign`, and "
    "sign the server's certificate with it again, with the extensions subjectAltName and "
    "authorityKeyIdentifier=keyid"
)


def load_server_context(certificate_path: str | Path, key_path: str | None) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        # An empty password makes an encrypted key an error instead of a terminal prompt.
        context.load_cert_chain(certificate_path, key_path, password="")
    except OSError as error:
        raise LayerpoolError(
            f"cannot load --https-certificate {certificate_path} with an unencrypted "
            f"--https-key {key_path or 'in the same file'}: {error}"
        ) from error
    return context


class ServerCertificates:
    """`context` presents a certificate with the addresses, or with only the name that is requested.

    A client rejects a certificate with any name that its copy of the authority does not permit.
    A copy that predates a name therefore still verifies the addresses and the other names.
    """

    def __init__(self, data_directory: Path) -> None:
        self.context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self.context.sni_callback = self._select_context
        self._path = data_directory / SERVER_FILE_NAME
        self._contexts: dict[str | None, ssl.SSLContext] = {}  # None: the addresses

    def issue_certificates(self, authority: HttpsAuthority, hosts: Collection[str]) -> None:
        """Replace all certificates, for new connections. May run in any thread."""
        names = [host for host in hosts if parse_address(host) is None]
        addresses = ["localhost", *sorted(set(hosts).difference(names))]
        self._contexts = {
            **{name: self._issue_context(authority, (name,)) for name in names},
            None: self._issue_context(authority, tuple(addresses)),  # last, so it stays in the file
        }

    def _issue_context(self, authority: HttpsAuthority, hosts: tuple[str, ...]) -> ssl.SSLContext:
        key_pem, public_key_pem = certificates.generate_key()
        certificate_pem = authority.issue_chain(public_key_pem, hosts)
        write_private_file(self._path, (key_pem + certificate_pem).encode())
        return load_server_context(self._path, None)

    def _select_context(
        self, connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object
    ) -> None:
        contexts = self._contexts
        connection.context = contexts.get(name and name.lower(), contexts[None])


def compute_authority_proof(key_digest: str, authority_pem: bytes) -> str:
    """Only the pool and the holder of an API key know its whole digest, and can compute this."""
    return hmac.digest(
        key_digest.encode(), b"layerpool authority\0" + authority_pem, "sha256"
    ).hex()


def describe_connection_error(error: BaseException) -> str:
    """Return the error's message, with the remedy if strict certificate verification failed."""
    message = str(error) or type(error).__name__
    cause = error.__cause__ or error
    if getattr(cause, "verify_code", None) in _STRICT_VERIFY_CODES:
        return f"{message}. {_STRICT_VERIFY_REMEDY}"
    return message
