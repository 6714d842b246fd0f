# From the repository root: docker build -f deploy/Dockerfile -t protoblend .
FROM python:3.11-slim-bookworm AS build
RUN pip install --no-cache-dir uv
WORKDIR /source
ENV UV_PROJECT_ENVIRONMENT=/opt/protoblend
COPY pyproject.toml uv.lock README.md ./
RUN uv sync --frozen --no-dev --compile-bytecode --no-install-project
COPY src src
RUN uv sync --frozen --no-dev --compile-bytecode --no-editable

FROM python:3.11-slim-bookworm
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 10001 protoblend
COPY --from=build /opt/protoblend /opt/protoblend
# A new container compiles the kernel again, unless NUMBA_CACHE_DIR names a volume.
ENV PATH=/opt/protoblend/bin:$PATH NUMBA_CACHE_DIR=/tmp/numba
USER protoblend
# Mount the node's bundle, writable by the container's user, at /node.
EXPOSE 7443 7444 7445 7446
ENTRYPOINT ["protoblend"]
CMD ["node", "run", "/node"]
