"""Simulated factored segments (nominal entropy, no byte format) and other variants of journal/bits-and-depth.md."""

import math, numpy as np, torch
from mirelay.weights.segment import encode_turn


def orth(Y):
    g = Y.double().T @ Y.double()
    g.diagonal().add_(1e-6 * g.diagonal().mean() + 1e-60)
    L = torch.linalg.cholesky(g)
    return Y @ torch.linalg.inv(L).T.float()


def mm(a, b):
    return (a.bfloat16() @ b.bfloat16()).float()


def clip(k, power=1, tail=1.0):
    def f(M):
        tall = M.shape[0] > M.shape[1]
        R = M.T if tall else M
        R = R / R.float().norm()
        if len(R) <= 256:
            from mirelay.tasks.muon import orthogonalize_matrix

            return orthogonalize_matrix(M)
        Q = orth(mm(R, R[:: len(R) // k][:k].T))
        for _ in range(power):
            Q = orth(mm(R, mm(R.T, Q)))
        P = mm(Q.T, R)
        e, V = torch.linalg.eigh(P @ P.T)
        s = e.clamp(min=1e-12).sqrt()
        t = max(s[0], e.norm().sqrt() / 41)
        out = tail * R.float() + (Q @ (V * ((t / s).clamp(max=1) - tail)) @ V.T) @ P
        return out.T if tall else out

    return f


def ent(c):
    p = torch.unique(c, return_counts=True)[1] / c.numel()
    return float(-(p * p.log2()).sum()) * c.numel() * 1.03


def factored(step):
    def enc(parent, h, t, trained, bits):
        child = trained.copy()
        P, C = parent.get_tensors(), child.get_tensors()
        items = []
        total = 0
        for n in parent.manifest.parameter_slices:
            if C[n].ndim == 2:
                D = torch.from_numpy(C[n] - P[n])
                total += D.numel()
                tall = D.shape[0] > D.shape[1]
                D = D.T if tall else D
                e, U = torch.linalg.eigh(D @ D.T)
                items.append((n, tall, D, e.flip(0), U.flip(1)))
        b = ent((torch.randn(99999) / step).round()) / 99999
        cost = torch.cat([torch.full_like(e, sum(D.shape) * b) for _, _, D, e, _ in items])
        gain = torch.cat([i[3] for i in items]) / cost
        o = gain.argsort(descending=True)
        thr = gain[o][cost[o].cumsum(0) <= bits * total][-1]
        for n, tall, D, e, U in items:
            r = int((e / (sum(D.shape) * b) >= thr).sum())
            X = torch.zeros_like(D)
            if r:
                A = (U[:, :r] * math.sqrt(len(U)) / step).round()
                B = torch.linalg.solve(A.T @ A, A.T @ D)
                s = B.square().mean(1, keepdim=True).sqrt() * step
                X = A @ ((B / s).round() * s)
            C[n][...] = P[n] + (X.T if tall else X).numpy()
        return [], child

    return enc


def unbiased(inner):
    def enc(parent, h, t, trained, bits):
        c = inner(parent, h, t, trained, bits)[1]
        d = c.parameters - parent.parameters
        o = trained.parameters - parent.parameters
        c.parameters[...] = parent.parameters + d * float((o @ o) / (o @ d))
        return [], c

    return enc


def lossless(parent, h, t, trained, bits):
    return [], trained.copy()


def equalized(inner, power=1.0):
    def enc(parent, h, t, trained, bits):
        z = parent.copy()
        z.parameters[...] = 0
        d = trained.copy()
        d.parameters -= parent.parameters
        sl = parent.manifest.parameter_slices.values()
        f = [(d.parameters[s].std() + 1e-20) ** power for s in sl]
        for s, k in zip(sl, f):
            d.parameters[s] /= k
        g, c = inner(z, h, t, d, bits)
        for s, k in zip(sl, f):
            c.parameters[s] *= k
        c.parameters += parent.parameters
        return g, c

    return enc
