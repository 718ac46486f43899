from datetime import UTC, datetime, timedelta

from layerpool.security import certificates
from layerpool.security.authority import create_identity, create_pool_authority
from tests.known_issues import parametrize_trigger


@parametrize_trigger("year_count", 9, 11, "a node's certificate expires after ten years")
def test_certificate_is_valid_on_a_clock_that_is_ahead(year_count):
    identity, (_, public_key_pem) = create_identity("a", "worker", "1"), certificates.generate_key()
    certificate_pem = create_pool_authority().issue_node_certificate(identity, public_key_pem)
    expiry = certificates.load_certificate(certificate_pem).not_valid_after_utc
    assert expiry > datetime.now(UTC) + timedelta(days=365 * year_count)
