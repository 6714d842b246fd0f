# Three aggregators on one Docker host. Setup: docs/deployment.md, "Run under Docker Compose".
name: protoblend

x-node: &node
  image: protoblend
  pull_policy: never
  # The owner of ./cluster, whose secret files have mode 0600.
  user: ${PROTOBLEND_USER:?set PROTOBLEND_USER to UID:GID of the owner of deploy/cluster}
  init: true
  restart: unless-stopped
  stop_grace_period: 30s
  ulimits:
    nofile: 524288
  # It sends no token and stays on loopback. The certificate may be your own CA's, for another name.
  healthcheck:
    test:
      - CMD
      - python
      - -c
      - >-
        import ssl, urllib.request;
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT);
        context.check_hostname = False;
        context.verify_mode = ssl.CERT_NONE;
        urllib.request.urlopen("https://localhost:7443/readyz", timeout=3,
        context=context)
    interval: 10s
    start_period: 2m

services:
  node1:
    <<: *node
    volumes: ["./cluster/node1:/node"]
    ports: ["127.0.0.1:7451:7443"]
  node2:
    <<: *node
    volumes: ["./cluster/node2:/node"]
    ports: ["127.0.0.1:7452:7443"]
  node3:
    <<: *node
    volumes: ["./cluster/node3:/node"]
    ports: ["127.0.0.1:7453:7443"]
