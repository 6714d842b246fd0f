import hashlib
import ssl
import subprocess

import pytest

from protoblend.protocol.certificates import compute_fingerprints


@pytest.mark.parametrize("algorithm", ["rsa:2048", "ed25519", "ec -pkeyopt group:P-384"])
def test_the_fingerprints_are_of_the_certificate_and_its_key(tmp_path, algorithm):
    def run_openssl(arguments):
        command = ["openssl", *arguments.split()]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, check=True).stdout

    pem = run_openssl(f"req -x509 -newkey {algorithm} -nodes -subj /CN=a -keyout key.pem")
    contents = [
        ssl.PEM_cert_to_DER_cert(pem.decode()),
        run_openssl("pkey -in key.pem -pubout -outform DER"),
    ]
    expected = {hashlib.sha256(content).hexdigest() for content in contents}
    assert compute_fingerprints(contents[0]) == expected
